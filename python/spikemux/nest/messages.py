"""What a script asks of `spikemux serve`, and its answers. Here, neurons have the model's ids."""

import struct
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

ADVANCE, EDIT, SET_WEIGHTS, READ_STATE, READ_WEIGHTS, READ_TRACES, READ_OWN_TRACES = range(1, 8)
DONE, EVENTS, REFUSED = range(3)

# In these, neurons count from 0.
SPIKE = np.dtype([("step", "<u4"), ("neuron", "<u4")])
SAMPLE = np.dtype(
    [("step", "<u4"), ("recorder", "<u4"), ("neuron", "<u4"), ("index", "<u4"), ("value", "<f8")]
)
SUMMARY = np.dtype([("neuron", "<u4"), ("step", "<u4"), ("sum", "<u8")])
TRACE = np.dtype([(name, "<f8") for name in ("last_step", "first", "second", "third")])
LEARNED = np.dtype(
    [("source", "<u4"), ("target", "<u4"), ("port", "<u4"), ("delay", "<u4"), ("weight", "<f8")]
)
OWN_TRACE = np.dtype([*LEARNED.descr[:-1], ("trace", TRACE)])


@dataclass(frozen=True)
class Request:
    verb: int
    body: bytes

    @property
    def is_logged(self) -> bool:
        return self.verb <= SET_WEIGHTS


def advance(last_step: int) -> Request:
    return Request(ADVANCE, struct.pack("<I", last_step))


def last_step_in(body: bytes | bytearray) -> int:
    """Of an advance, or of some of its events."""
    return int.from_bytes(body[:4], "little")


def take_summaries(body: bytearray) -> NDArray[Any]:
    """Cuts them off the end of some events, since a long call could not keep those of all its replies."""
    start = len(body) - struct.unpack_from("<Q", body, 24)[0] * SUMMARY.itemsize
    summaries = np.frombuffer(body[start:], SUMMARY)
    del body[start:]
    return summaries


def events_in(body: bytearray) -> tuple[int, NDArray[Any], NDArray[Any]]:
    """Once the summaries are taken: the number of all spikes, the recorded ones, and the samples."""
    _, fired, count = struct.unpack_from("<QQQ", body)
    spikes = np.frombuffer(body, SPIKE, count, 32)
    return fired, spikes, np.frombuffer(body, SAMPLE, offset=32 + spikes.nbytes)


def read_state(ids: NDArray[Any], name: str, term: int = 0) -> Request:
    """The terms of a variable that is a sum count from 1."""
    return Request(READ_STATE, _neurons(ids) + struct.pack("<I", term) + name.encode())


def read_traces(sources: NDArray[Any], synapse_type: int) -> Request:
    return Request(READ_TRACES, _neurons(sources) + struct.pack("<I", synapse_type))


def choice(synapse_type: int, sources: NDArray[Any], targets: NDArray[Any]) -> bytes:
    """The synapses of a type from any of these onto any of those."""
    return struct.pack("<I", synapse_type) + _neurons(sources) + _neurons(targets)


def set_weights(chosen: bytes, listed: NDArray[Any], for_all: float = np.nan) -> Request:
    """NaN leaves a weight as it is."""
    return Request(SET_WEIGHTS, chosen + struct.pack("<d", for_all) + _array(listed))


def _neurons(ids: NDArray[Any]) -> bytes:
    """They are distinct, and ascend."""
    span = int(ids[-1] - ids[0]) + 1
    return struct.pack("<II", ids[0] - 1, span) + _array(
        (ids[: 0 if span == len(ids) else None] - 1).astype("<u4")
    )


def _array(values: NDArray[Any]) -> bytes:
    count, digits = len(values), bytearray()
    while count >= 128:
        count, digit = divmod(count, 128)
        digits.append(128 + digit)
    return bytes([*digits, count]) + values.tobytes()
