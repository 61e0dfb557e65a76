"""The exchanges of version 0.2, for the tasks that it finished: see `former.payloads`.

Their checksums are of the bytes that this code makes, so it must not be improved.
"""
