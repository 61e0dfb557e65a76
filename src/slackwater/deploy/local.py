from slackwater.client.local_cluster import LocalCluster

__all__ = ["LocalCluster"]
