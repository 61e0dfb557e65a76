from slackwater.dask_compat.result_order import keep_collections_in_order

__all__ = ["keep_collections_in_order"]
