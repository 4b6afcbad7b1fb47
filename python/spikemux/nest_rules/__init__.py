"""What each value of a NEST node or synapse means for a model. `from_nest` and `spikemux.nest` both ask here.

A value is carried over, known to be harmless, or must keep its default. Any other is an obstacle, so a value
that these lists have never heard of is refused and cannot be lost.
"""
