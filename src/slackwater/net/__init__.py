"""Authenticated links between processes, encrypted when they leave the machine."""
