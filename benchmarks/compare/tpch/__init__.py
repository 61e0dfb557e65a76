"""The 22 queries of TPC-H, as a dask.dataframe user would write them over Parquet files."""
