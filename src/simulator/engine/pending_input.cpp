#include "simulator/engine/pending_input.hpp"

#include <algorithm>
#include <utility>

namespace spikemux::sim {
namespace {

/// Up to this size, adding into the ring beats queueing (journal/pending-input.md).
constexpr std::uint64_t largest_summed_ring_bytes = 2 << 20;
/// Queues may take this many times the ring's memory.
constexpr std::size_t queue_allowance = 3;

/// A stored sum's key holds the steps until it arrives, then these two bits.
constexpr std::uint64_t inhibitory_bit = 1;
constexpr std::uint64_t fine_bit = 2;
constexpr unsigned ahead_shift = 2;

}  // namespace

PendingInput::Form PendingInput::form_for(const InputGeometry& geometry, const InputGrid& grid) {
  if (grid.wide()) return Form::wide;
  return geometry.ring_cells() * sizeof(double) <= largest_summed_ring_bytes ? Form::summed : Form::queued;
}

std::size_t PendingInput::chunk_limit(const InputGeometry& geometry) {
  // Enough for mapped, and so page-aligned, memory.
  constexpr std::size_t fewest = 512;
  return std::max(fewest, queue_allowance * geometry.ring_cells() * sizeof(double) / chunk_bytes);
}

double PendingInput::predict_bytes(const InputGeometry& geometry, Form form, double deliveries) {
  const double ring = sizeof(double) * static_cast<double>(geometry.ring_cells());
  if (form != Form::queued) return form == Form::wide ? 2 * ring : ring;
  const double chunks = std::min<double>(deliveries / chunk_size + geometry.blocks(), chunk_limit(geometry));
  return ring + sizeof(double) * geometry.block_cells() + chunks * chunk_bytes;
}

PendingInput::PendingInput(const InputGeometry& geometry, const InputGrid& grid, Form form)
    : geometry_(geometry), grid_(grid), form_(form), ring_(geometry.ring_cells()) {
  if (form == Form::wide) fine_ = LargeArray<double>(ring_.size());
  if (form == Form::queued) {
    chunks_ = LargeArray<Delivery>(chunk_limit(geometry) * chunk_size);
    tails_.resize(geometry.blocks());
    in_ring_.resize(geometry.blocks());
    scratch_ = LargeArray<double>(geometry.block_cells());
  }
}

void PendingInput::add(const DeliveryBatch& batch) {
  const std::size_t size = batch.size;
  const Cell* cells = batch.cells.data();
  const float* weights = batch.weights.data();
  if (form_ == Form::summed) {
    double* ring = ring_.data();
    constexpr std::size_t ahead = DeliveryBatch::slack / 2;
    const Cell* later = cells + ahead;
    for (std::size_t i = 0; i < ahead; ++i) prefetch_to_write(ring + cells[i]);
#pragma GCC unroll 4
    for (std::size_t i = 0; i < size; ++i) {
      prefetch_to_write(ring + later[i]);
      ring[cells[i]] += weights[i];
    }
  } else if (form_ == Form::queued) {
    const std::uint32_t* blocks = batch.blocks.data();
    Delivery** tails = tails_.data();
    for (std::size_t i = 0; i < size; ++i) append(tails, blocks[i], {cells[i], weights[i]});
  } else {
    for (std::size_t i = 0; i < size; ++i) add({cells[i], weights[i]});
  }
}

Delivery* PendingInput::extend(std::uint32_t block) {
  if (free_ == no_chunk && next_.size() * chunk_size == chunks_.size()) settle();
  if (free_ == no_chunk) {
    free_ = static_cast<std::uint32_t>(next_.size());
    next_.push_back(no_chunk);
  }
  const std::uint32_t chunk = free_;
  free_ = next_[chunk];
  const Delivery* tail = tails_[block];
  next_[chunk] =
      tail == nullptr ? no_chunk : static_cast<std::uint32_t>((tail - 1 - chunks_.data()) / chunk_size);
  return &chunks_[chunk * chunk_size];
}

void PendingInput::drain(std::uint32_t block, double* sums) {
  const Delivery* end = std::exchange(tails_[block], nullptr);
  if (end == nullptr) return;
  const Cell first_cell = block * geometry_.block_cells();
  auto chunk = static_cast<std::uint32_t>((end - 1 - chunks_.data()) / chunk_size);
  while (true) {
    const std::uint32_t older = std::exchange(next_[chunk], std::exchange(free_, chunk));
    const Delivery* begin = &chunks_[chunk * chunk_size];
    const Delivery* following = older == no_chunk ? begin : &chunks_[older * chunk_size];
    const auto count = static_cast<std::size_t>(end - begin);
    constexpr std::size_t line = 64 / sizeof(Delivery);
    std::size_t i = 0;
    for (; i + line <= count; i += line) {
      prefetch(following + i);
      for (std::size_t j = i; j < i + line; ++j) sums[begin[j].cell - first_cell] += begin[j].weight;
    }
    for (; i < count; ++i) sums[begin[i].cell - first_cell] += begin[i].weight;
    if (older == no_chunk) return;
    chunk = older;
    end = following + chunk_size;
  }
}

void PendingInput::drain_into_ring(std::uint32_t block) {
  if (tails_[block] != nullptr) in_ring_[block] = 1;
  drain(block, ring_block(block));
}

void PendingInput::settle() {
  for (std::uint32_t block = 0; block < tails_.size(); ++block) drain_into_ring(block);
}

InputRows PendingInput::take(Interval steps, std::uint32_t tile) {
  const std::uint32_t block = geometry_.block_of(steps.first, tile);
  const std::uint32_t row_cells = 2 * geometry_.sign_cells;
  double* sums = ring_block(block);
  if (form_ == Form::queued) {
    // A part of a window leaves input in the block's other rows: its own, or that of the ring's next turn.
    const bool partial = steps.steps() < geometry_.window_steps;
    if (std::exchange(in_ring_[block], partial) == 0 && !partial) sums = scratch_.data();
    drain(block, sums);
  } else if (form_ == Form::wide) {
    for (Step step = steps.first; step <= steps.last; ++step) {
      const Cell row = geometry_.cell_of(step, tile << geometry_.tile_bits);
      for (Cell cell = row; cell < row + row_cells; ++cell) {
        ring_[cell] = grid_.total(ring_[cell], std::exchange(fine_[cell], 0));
      }
    }
  }
  return {.excitatory = sums,
          .inhibitory = sums + geometry_.sign_cells,
          .stride = row_cells,
          .rows = geometry_.window_steps,
          .limit = grid_.limit()};
}

void PendingInput::save(Step step, std::uint32_t index, ByteWriter& out) const {
  const auto put = [&](std::uint64_t key, double sum) {
    if (sum == 0) return;
    out.varint(key);
    out.put(sum);
  };
  for (Step ahead = 1; ahead <= geometry_.max_delay; ++ahead) {
    const Cell cell = geometry_.cell_of(step + ahead, index);
    const std::uint64_t key = std::uint64_t{ahead} << ahead_shift;
    put(key, ring_[cell]);
    put(key | inhibitory_bit, ring_[cell + geometry_.sign_cells]);
    if (form_ != Form::wide) continue;
    put(key | fine_bit, fine_[cell]);
    put(key | fine_bit | inhibitory_bit, fine_[cell + geometry_.sign_cells]);
  }
  out.varint(0);
}

void PendingInput::load(Step step, std::uint32_t index, ByteReader& in) {
  while (const std::uint64_t key = in.varint()) {
    const std::uint64_t ahead = key >> ahead_shift;
    const bool fine = (key & fine_bit) != 0;
    if (ahead == 0 || ahead > geometry_.max_delay || (fine && form_ != Form::wide)) {
      throw FormatError("a neuron's pending input does not fit the model");
    }
    const auto arrival = static_cast<Step>(step + ahead);
    const Cell cell =
        geometry_.cell_of(arrival, index) + ((key & inhibitory_bit) != 0 ? geometry_.sign_cells : 0);
    (fine ? fine_ : ring_)[cell] = in.get<double>();
    if (form_ == Form::queued) in_ring_[cell / geometry_.block_cells()] = 1;
  }
}

void PendingInput::clear() {
  ring_ = LargeArray<double>(ring_.size());
  fine_ = LargeArray<double>(fine_.size());
  std::fill(tails_.begin(), tails_.end(), nullptr);
  std::fill(in_ring_.begin(), in_ring_.end(), 0);
  next_.clear();
  free_ = no_chunk;
}

std::size_t PendingInput::bytes() const {
  return ring_.bytes() + fine_.bytes() + scratch_.bytes() + next_.size() * chunk_bytes;
}

}  // namespace spikemux::sim
