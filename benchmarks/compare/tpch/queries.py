"""The queries, with the parameters that the specification gives for validation."""

from __future__ import annotations

import pandas as pd

from benchmarks.compare.tpch.query import Query, join, one_value, ordered, revenue, within


class Q1(Query):
    """Pricing summary."""

    def rows(self) -> pd.DataFrame:
        items = self.read("lineitem")
        items = items[items.l_shipdate <= pd.Timestamp("1998-09-02")]
        items = items.assign(price=revenue(items), charge=revenue(items) * (1 + items.l_tax))
        summary = items.groupby(["l_returnflag", "l_linestatus"]).agg(
            sum_qty=("l_quantity", "sum"),
            sum_base_price=("l_extendedprice", "sum"),
            sum_disc_price=("price", "sum"),
            sum_charge=("charge", "sum"),
            avg_qty=("l_quantity", "mean"),
            avg_price=("l_extendedprice", "mean"),
            avg_disc=("l_discount", "mean"),
            count_order=("l_quantity", "count"),
        )
        return ordered(summary.reset_index(), "l_returnflag", "l_linestatus")


class Q2(Query):
    """Minimum cost supplier."""

    def rows(self) -> pd.DataFrame:
        parts = self.read("part")
        parts = parts[(parts.p_size == 15) & parts.p_type.str.endswith("BRASS")]
        suppliers = join(self.read("supplier"), self.nations_of("EUROPE"), "nationkey")
        offers = join(join(self.read("partsupp"), suppliers, "suppkey"), parts, "partkey")
        least = offers.groupby("p_partkey").ps_supplycost.min().reset_index()
        best = offers.merge(least, on=["p_partkey", "ps_supplycost"])
        supplier = ["s_acctbal", "s_name", "s_address", "s_phone", "s_comment", "n_name"]
        best = best[[*supplier, "p_partkey", "p_mfgr"]]
        return ordered(best, "-s_acctbal", "n_name", "s_name", "p_partkey", limit=100)


class Q3(Query):
    """Shipping priority."""

    def rows(self) -> pd.DataFrame:
        day = pd.Timestamp("1995-03-15")
        customers, orders, items = map(self.read, ("customer", "orders", "lineitem"))
        customers = customers[customers.c_mktsegment == "BUILDING"]
        orders = join(orders[orders.o_orderdate < day], customers, "custkey")
        items = join(orders, items[items.l_shipdate > day], "orderkey")
        items = items.assign(revenue=revenue(items))
        by_order = items.groupby(["l_orderkey", "o_orderdate", "o_shippriority"])
        totals = by_order.revenue.sum(split_out=True).reset_index()
        return ordered(totals, "-revenue", "o_orderdate", limit=10)


class Q4(Query):
    """Order priority checking."""

    def rows(self) -> pd.DataFrame:
        orders, items = self.read("orders"), self.read("lineitem")
        late = items[items.l_commitdate < items.l_receiptdate][["l_orderkey"]]
        orders = orders[within(orders.o_orderdate, "1993-07-01", 3)]
        orders = join(orders, late, "orderkey", how="leftsemi")
        counts = orders.groupby("o_orderpriority").o_orderkey.count().rename("order_count")
        return ordered(counts.reset_index(), "o_orderpriority")


class Q5(Query):
    """Local supplier volume."""

    def rows(self) -> pd.DataFrame:
        customers = join(self.read("customer"), self.nations_of("ASIA"), "nationkey")
        orders = self.read("orders")
        orders = join(orders[within(orders.o_orderdate, "1994-01-01", 12)], customers, "custkey")
        items = join(orders, self.read("lineitem"), "orderkey").merge(
            self.read("supplier"),
            left_on=["l_suppkey", "n_nationkey"],
            right_on=["s_suppkey", "s_nationkey"],
        )
        totals = items.assign(revenue=revenue(items)).groupby("n_name").revenue.sum()
        return ordered(totals.reset_index(), "-revenue")


class Q6(Query):
    """Forecasting revenue change."""

    def rows(self) -> pd.DataFrame:
        items = self.read("lineitem")
        items = items[
            within(items.l_shipdate, "1994-01-01", 12)
            & items.l_discount.between(0.045, 0.075)
            & (items.l_quantity < 24)
        ]
        return one_value("revenue", (items.l_extendedprice * items.l_discount).sum())


class Q7(Query):
    """Volume shipping."""

    def rows(self) -> pd.DataFrame:
        nations, items = self.nation("FRANCE", "GERMANY"), self.read("lineitem")
        suppliers = join(self.read("supplier"), nations, "nationkey")[["s_suppkey", "n_name"]]
        customers = join(self.read("customer"), nations, "nationkey")[["c_custkey", "n_name"]]
        items = items[within(items.l_shipdate, "1995-01-01", 24)]
        items = join(items, suppliers.rename(columns={"n_name": "supp_nation"}), "suppkey")
        customers = customers.rename(columns={"n_name": "cust_nation"})
        items = join(items, join(self.read("orders"), customers, "custkey"), "orderkey")
        items = items[items.supp_nation != items.cust_nation]
        items = items.assign(l_year=items.l_shipdate.dt.year, revenue=revenue(items))
        keys = ["supp_nation", "cust_nation", "l_year"]
        return ordered(items.groupby(keys).revenue.sum().reset_index(), *keys)


class Q8(Query):
    """National market share."""

    def rows(self) -> pd.DataFrame:
        parts, orders = self.read("part"), self.read("orders")
        parts = parts[parts.p_type == "ECONOMY ANODIZED STEEL"]
        customers = join(self.read("customer"), self.nations_of("AMERICA"), "nationkey")
        orders = orders[within(orders.o_orderdate, "1995-01-01", 24)]
        orders = join(orders, customers[["c_custkey"]], "custkey")
        items = join(join(self.read("lineitem"), parts, "partkey"), orders, "orderkey")
        suppliers = join(self.read("supplier"), self.read("nation"), "nationkey")
        items = join(items, suppliers, "suppkey")
        volume = revenue(items)
        items = items.assign(
            o_year=items.o_orderdate.dt.year,
            volume=volume,
            brazil=volume.where(items.n_name == "BRAZIL", 0),
        )
        totals = items.groupby("o_year")[["volume", "brazil"]].sum()
        return ordered((totals.brazil / totals.volume).rename("mkt_share").reset_index(), "o_year")


class Q9(Query):
    """Product type profit."""

    def rows(self) -> pd.DataFrame:
        parts = self.read("part")
        offers = join(self.read("partsupp"), parts[parts.p_name.str.contains("green")], "partkey")
        suppliers = join(self.read("supplier"), self.read("nation"), "nationkey")
        items = self.read("lineitem").merge(
            join(offers, suppliers, "suppkey"),
            left_on=["l_partkey", "l_suppkey"],
            right_on=["ps_partkey", "ps_suppkey"],
        )
        items = join(items, self.read("orders"), "orderkey")
        items = items.assign(
            o_year=items.o_orderdate.dt.year,
            sum_profit=revenue(items) - items.ps_supplycost * items.l_quantity,
        )
        totals = items.groupby(["n_name", "o_year"]).sum_profit.sum()
        return ordered(totals.reset_index(), "n_name", "-o_year")


class Q10(Query):
    """Returned item reporting."""

    def rows(self) -> pd.DataFrame:
        orders, items = self.read("orders"), self.read("lineitem")
        orders = orders[within(orders.o_orderdate, "1993-10-01", 3)]
        items = join(items[items.l_returnflag == "R"], orders, "orderkey")
        items = join(
            join(items, self.read("customer"), "custkey"), self.read("nation"), "nationkey"
        )
        keys = ["c_custkey", "c_name", "c_acctbal", "n_name", "c_address", "c_phone", "c_comment"]
        totals = items.assign(revenue=revenue(items)).groupby(keys).revenue.sum(split_out=True)
        return ordered(totals.reset_index(), "-revenue", limit=20)


class Q11(Query):
    """Important stock."""

    def rows(self) -> pd.DataFrame:
        suppliers = join(self.read("supplier"), self.nation("GERMANY"), "nationkey")
        stock = join(self.read("partsupp"), suppliers, "suppkey")
        stock = stock.assign(value=stock.ps_supplycost * stock.ps_availqty)
        totals = stock.groupby("ps_partkey").value.sum().reset_index()
        totals = totals[totals.value > stock.value.sum() * 0.0001 / self.size.scale]
        return ordered(totals.round({"value": 2}), "-value", "ps_partkey")


class Q12(Query):
    """Shipping modes and order priority."""

    def rows(self) -> pd.DataFrame:
        items = self.read("lineitem")
        items = items[
            items.l_shipmode.isin(["MAIL", "SHIP"])
            & (items.l_commitdate < items.l_receiptdate)
            & (items.l_shipdate < items.l_commitdate)
            & within(items.l_receiptdate, "1994-01-01", 12)
        ]
        items = join(self.read("orders"), items, "orderkey")
        high = items.o_orderpriority.isin(["1-URGENT", "2-HIGH"]).astype(int)
        items = items.assign(high_line_count=high, low_line_count=1 - high)
        counts = items.groupby("l_shipmode")[["high_line_count", "low_line_count"]].sum()
        return ordered(counts.reset_index(), "l_shipmode")


class Q13(Query):
    """Customer distribution."""

    def rows(self) -> pd.DataFrame:
        orders = self.read("orders")
        orders = orders[~orders.o_comment.str.contains("special.*requests")]
        orders = join(self.read("customer"), orders, "custkey", how="left")
        counts = orders.groupby("c_custkey").o_orderkey.count(split_out=True).rename("c_count")
        spread = counts.reset_index().groupby("c_count").c_custkey.count().rename("custdist")
        return ordered(spread.reset_index(), "-custdist", "-c_count")


class Q14(Query):
    """Promotion effect."""

    def rows(self) -> pd.DataFrame:
        items = self.read("lineitem")
        items = items[within(items.l_shipdate, "1995-09-01", 1)]
        items = join(items, self.read("part"), "partkey")
        promoted = revenue(items).where(items.p_type.str.startswith("PROMO"), 0)
        return one_value("promo_revenue", 100 * promoted.sum() / revenue(items).sum())


class Q15(Query):
    """Top supplier."""

    def rows(self) -> pd.DataFrame:
        items = self.read("lineitem")
        items = items[within(items.l_shipdate, "1996-01-01", 3)]
        items = items.assign(total_revenue=revenue(items))
        totals = items.groupby("l_suppkey").total_revenue.sum().reset_index()
        top = totals[totals.total_revenue == totals.total_revenue.max()]
        top = join(self.read("supplier"), top, "suppkey")
        columns = ["s_suppkey", "s_name", "s_address", "s_phone", "total_revenue"]
        return ordered(top[columns], "s_suppkey")


class Q16(Query):
    """Parts and supplier relationship."""

    def rows(self) -> pd.DataFrame:
        parts, suppliers = self.read("part"), self.read("supplier")
        parts = parts[
            (parts.p_brand != "Brand#45")
            & ~parts.p_type.str.startswith("MEDIUM POLISHED")
            & parts.p_size.isin([49, 14, 23, 45, 19, 3, 36, 9])
        ]
        suppliers = suppliers[~suppliers.s_comment.str.contains("Customer.*Complaints")]
        offers = join(join(self.read("partsupp"), suppliers, "suppkey"), parts, "partkey")
        keys = ["p_brand", "p_type", "p_size"]
        counts = offers.groupby(keys).ps_suppkey.nunique().rename("supplier_cnt")
        return ordered(counts.reset_index(), "-supplier_cnt", *keys)


class Q17(Query):
    """Small-quantity-order revenue."""

    def rows(self) -> pd.DataFrame:
        parts = self.read("part")
        parts = parts[(parts.p_brand == "Brand#23") & (parts.p_container == "MED BOX")]
        items = join(self.read("lineitem"), parts, "partkey")
        usual = items.groupby("l_partkey").l_quantity.mean().rename("usual").reset_index()
        items = items.merge(usual, on="l_partkey")
        small = items[items.l_quantity < 0.2 * items.usual]
        return one_value("avg_yearly", small.l_extendedprice.sum() / 7)


class Q18(Query):
    """Large volume customer."""

    def rows(self) -> pd.DataFrame:
        by_order = self.read("lineitem").groupby("l_orderkey")
        totals = by_order.l_quantity.sum(split_out=True).reset_index()
        orders = join(self.read("orders"), totals[totals.l_quantity > 300], "orderkey")
        orders = join(orders, self.read("customer"), "custkey")
        columns = ["c_name", "c_custkey", "o_orderkey", "o_orderdate", "o_totalprice", "l_quantity"]
        return ordered(orders[columns], "-o_totalprice", "o_orderdate", limit=100)


class Q19(Query):
    """Discounted revenue."""

    def rows(self) -> pd.DataFrame:
        items = self.read("lineitem")
        by_air = items.l_shipmode.isin(["AIR", "AIR REG"])
        items = items[by_air & (items.l_shipinstruct == "DELIVER IN PERSON")]
        items = join(items, self.read("part"), "partkey")
        small, medium, large = (
            (items.p_brand == f"Brand#{brand}")
            & items.p_container.isin([f"{size} {kind}" for kind in kinds.split()])
            & items.l_quantity.between(least, least + 10)
            & items.p_size.between(1, largest)
            for brand, size, kinds, least, largest in (
                (12, "SM", "CASE BOX PACK PKG", 1, 5),
                (23, "MED", "BAG BOX PKG PACK", 10, 10),
                (34, "LG", "CASE BOX PACK PKG", 20, 15),
            )
        )
        return one_value("revenue", revenue(items[small | medium | large]).sum())


class Q20(Query):
    """Potential part promotion."""

    def rows(self) -> pd.DataFrame:
        parts, items = self.read("part"), self.read("lineitem")
        parts = parts[parts.p_name.str.startswith("forest")]
        items = items[within(items.l_shipdate, "1994-01-01", 12)]
        shipped = items.groupby(["l_partkey", "l_suppkey"]).l_quantity.sum(split_out=True)
        stock = join(self.read("partsupp"), parts, "partkey").merge(
            shipped.reset_index(),
            left_on=["ps_partkey", "ps_suppkey"],
            right_on=["l_partkey", "l_suppkey"],
        )
        excess = stock[stock.ps_availqty > 0.5 * stock.l_quantity][["ps_suppkey"]]
        suppliers = join(self.read("supplier"), self.nation("CANADA"), "nationkey")
        suppliers = join(suppliers, excess.drop_duplicates(), "suppkey")
        return ordered(suppliers[["s_name", "s_address"]], "s_name")


class Q21(Query):
    """Suppliers who kept orders waiting."""

    def rows(self) -> pd.DataFrame:
        orders, items = self.read("orders"), self.read("lineitem")
        late = items[items.l_receiptdate > items.l_commitdate][["l_orderkey", "l_suppkey"]]
        # An order has several suppliers if its least and greatest differ.
        anyone, to_blame = (
            each.groupby("l_orderkey").l_suppkey.agg(["min", "max"], split_out=True).reset_index()
            for each in (items, late)
        )
        shared = anyone[anyone["min"] != anyone["max"]][["l_orderkey"]]
        alone = to_blame[to_blame["min"] == to_blame["max"]][["l_orderkey"]]
        suppliers = join(self.read("supplier"), self.nation("SAUDI ARABIA"), "nationkey")
        late = join(late, suppliers, "suppkey").merge(shared.merge(alone), on="l_orderkey")
        late = join(late, orders[orders.o_orderstatus == "F"], "orderkey")
        counts = late.groupby("s_name").l_orderkey.count().rename("numwait")
        return ordered(counts.reset_index(), "-numwait", "s_name", limit=100)


class Q22(Query):
    """Global sales opportunity."""

    def rows(self) -> pd.DataFrame:
        customers = self.read("customer")
        customers = customers.assign(cntrycode=customers.c_phone.str.slice(0, 2))
        customers = customers[customers.cntrycode.isin(["13", "31", "23", "29", "30", "18", "17"])]
        usual = customers[customers.c_acctbal > 0].c_acctbal.mean()
        rich = customers[customers.c_acctbal > usual]
        rich = join(rich, self.read("orders")[["o_custkey"]], "custkey", how="left")
        by_country = rich[rich.o_custkey.isna()].groupby("cntrycode")
        totals = by_country.agg(numcust=("c_acctbal", "count"), totacctbal=("c_acctbal", "sum"))
        return ordered(totals.reset_index(), "cntrycode")
