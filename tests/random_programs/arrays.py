"""Writes random programs of arrays and of xarray, over Zarr and netCDF."""

CHECK = "assert {0}.nbytes < 2**30; {0}.compute()"


def _shape(w):
    if w.size == "large":
        return w.randint(100, 300), w.randint(200, 400), w.randint(200, 400)
    return tuple(w.randint(5, 40 if w.size == "wide" else 24) for _ in range(3))


def _chunks(w, shape):
    cuts = (4, 7, 12) if w.size == "wide" else (1, 1, 2, 3, 5)
    return tuple(max(1, -(-size // w.choice(cuts))) for size in shape)


def _source(w, shape):
    seed, dtype = w.getrandbits(16), w.one("f8", "f8", "f4", "i8", "i2", "u1", "?", ">f8")
    chunks = _chunks(w, shape)
    if w.chance(0.15):
        return f"da.random.default_rng({seed}).normal(size={shape}, chunks={chunks})"
    if w.chance(0.15) and w.size != "large":
        return f"da.from_array(cube({seed}, {shape}, {dtype!r}), {chunks})"
    path = f"IN + '/{w.name('z')}'"
    form = w.one("", "", ", zarr_format=2", f", shards={tuple(2 * each for each in chunks)}")
    form += w.options(compressors=[None], fill_value=[1])
    w.add(f"write_zarr({path}, SO, {seed}, {shape}, {dtype!r}, chunks={chunks}{form})")
    return f"da.from_zarr({path}, storage_options=SO{w.options(chunks=[_chunks(w, shape)])})"


def _index(w, size):
    start = w.randrange(size)
    picks = [w.randrange(size) for _ in range(4)]
    return w.one(":", ":", f"{start}:", f":{start + 1}", "::2", "::-1", f"{start}", f"{picks}")


def _step(w, x, others):
    shape, y = w.names[x].shape, w.choice(others)
    axis = w.randrange(len(shape))
    total = w.one("sum", "mean", "std", "max", "nansum", "nanmean", "argmax", "median")
    edge = w.one("reflect", "periodic", "none", 0)
    return w.one(
        f"{x} {w.choice('+-*')} {y}",
        f"{x} * {w.one(2, 0.1)} + np.arange({shape[-1]})",
        f"{x} - {x}.mean(axis={axis}, keepdims=True)",
        f"da.where({x} > 1, {x}, {y})",
        f"da.{total}({x}, axis={axis})",
        f"{x}[{', '.join(_index(w, size) for size in shape)}]",
        f"{x}.rechunk({_chunks(w, shape)})",
        f"{x}.rechunk({{{axis}: -1}})",
        f"{x}.transpose({w.sample(range(len(shape)), len(shape))})",
        f"{x}.reshape(-1, {shape[-1]})",
        f"{x}.cumsum(axis={axis})",
        f"{x}.map_overlap(np.roll, depth=1, boundary={edge!r}, shift=1, dtype={x}.dtype)",
        f"{x}.map_blocks(placed)",
        f"({x} + 0).map_blocks(overwrite_block)",
        f"({x} * 1).persist().map_blocks(overwrite_block)",
        f"da.{w.one('concatenate', 'stack')}([{x}, {y}], axis={axis})",
        f"da.broadcast_to({x}.max(axis=0), {shape}, chunks={x}.chunks)",
        f"da.tensordot({x}, {y}, axes=({list(range(1, len(shape)))},) * 2)",
        f"da.pad({x}, 1, mode={w.one('edge', 'constant')!r})",
        f"{x}.astype({w.one('f4', 'f8')!r})",
        f"{x}.persist()",
        f"{x}.persist()",
    )


def _grow(w, made, step):
    for _ in range(w.randint(1, 3 if w.size == "large" else 6)):
        made += filter(
            None, [w.bind("x", step(w, made[-1], made), CHECK + "; assert {0}.ndim and {0}.size")]
        )
    return made[-1]


def write(w):
    shape, made = _shape(w), []
    while len(made) < w.one(1, 2):
        made += filter(None, [w.bind("x", _source(w, shape), CHECK)])
    x = _grow(w, made, _step)
    for _ in range(2):
        path = f"OUT + '/{w.name('o')}'"
        even = f"{x}.rechunk({_chunks(w, w.names[x].shape)})"
        stored = f"{even}.to_zarr({path}, storage_options=SO"
        line = w.one(
            f"see({x}.compute())",
            f"see(dask.compute({x}, {w.choice(made)}.sum()))",
            f"see(gathered({x}))",
            f"see(batches({x})); see({x}.compute())",
            f"see(dask.compute(*{x}.to_delayed().ravel()))",
            f"see(da.{w.one('nansum', 'nanstd')}({x}, axis={w.one(0, -1, None)}).compute())",
            f"{stored}); see(files({path}, SO))",
            f"dask.compute({stored}, compute=False)); see(files({path}, SO))",
        )
        w.add(line)


def _labelled_step(w, x, others):
    dims = w.names[x].dims
    dim, total = w.choice(dims), w.one("mean", "sum", "max", "std")
    months = f"{x}.groupby('time.month')"
    return w.one(
        f"{x} {w.choice('+-*')} {w.choice(others)}",
        f"{x}.where(data.land > 0)",
        f"{x} * xr.broadcast(data.land, {x})[0]",
        f"{months} - {months}.mean()",
        f"{x}.groupby('time.{w.one('month', 'season')}').{total}()",
        f"{x}.resample(time='MS').{total}()",
        f"{x}.rolling({dim}=3, min_periods=1).{total}()",
        f"{x}.coarsen({dim}=2, boundary='trim').{total}()",
        f"{x}.{total}({dim!r})",
        f"{x}.weighted(np.cos(data.y / 57)).mean('y')",
        f"{x}.chunk({dim}=-1).quantile([0.1, 0.9], {dim!r}, skipna=False)",
        f"{x}.chunk({dict(zip(dims, _chunks(w, w.names[x].shape), strict=True))})",
        f"{x}.isel({dim}=np.s_[{_index(w, w.names[x].sizes[dim])}])",
        f"{x}.{w.one('diff', 'cumsum')}({dim!r})",
        f"{x}.shift({dim}=1).fillna(0)",
        f"{x}.map_blocks(lambda block: block * 2, template={x})",
        f"{x}.persist()",
    )


def write_xarray(w):
    shape, path = _shape(w), f"IN + '/{w.name('d')}'"
    given = f"{path}, SO, {w.getrandbits(16)}, {shape}"
    chunks = w.one({}, {}, dict(zip(("time", "y", "x"), _chunks(w, shape), strict=True)))
    packed = {"dtype": "i2", "scale_factor": 0.1, "_FillValue": -999} if w.chance(0.3) else {}
    if w.place.storage or w.chance(0.5):
        encoding = {"heat": {"chunks": _chunks(w, shape), **packed}}
        w.add(f"write_dataset({given}, encoding={encoding}, zarr_format={w.one(2, 3)})")
        w.add(f"data = xr.open_zarr({path}, storage_options=SO, chunks={chunks})")
    else:
        encoding = {"heat": {"zlib": w.chance(0.5), **packed}}
        w.add(f"write_dataset({given}, files={w.one(1, 2, 4)}, encoding={encoding})")
        w.add(f"data = xr.open_mfdataset({path} + '-*.nc', data_vars='minimal', chunks={chunks})")
    made = [w.bind("x", f"data.{name}") for name in w.sample(["heat", "rain"], 2)]
    x = _grow(w, made, _labelled_step)
    path = f"OUT + '/{w.name('o')}'"
    even = dict(zip(w.names[x].dims, _chunks(w, w.names[x].shape), strict=True))
    stored = f"{x}.drop_encoding().chunk({even}).to_dataset(name='v')"
    stored += f".to_zarr({path}, storage_options=SO, consolidated=False"
    w.add(w.one(f"see({x}.compute())", f"see(dask.compute({x}, {x}.mean()))"))
    w.add(f"{stored}{w.one(')', ', compute=False).compute()')}; see(files({path}, SO))")
