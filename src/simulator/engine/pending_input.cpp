#include "simulator/engine/pending_input.hpp"

#include <algorithm>
#include <utility>

namespace spikemux::sim {
namespace {

/// Up to this size, adding into the ring beats queueing (journal/pending-input.md).
constexpr std::uint64_t largest_summed_ring_bytes = 2 << 20;
/// Queues may take this many times the ring's memory.
constexpr std::size_t queue_allowance = 3;

/// A stored sum's key holds the steps until it arrives, then its plane in at least one bit, then this bit.
/// Key 0 ends a neuron's sums.
constexpr std::uint64_t inhibitory_bit = 1;

std::size_t plane_bytes(const InputGeometry& geometry) { return geometry.ring_cells() * sizeof(double); }

/// A row of a block's sums, with the key that is stored before each.
struct KeyedRow {
  KeyedRow(std::uint64_t number, const double* row, Bytes& scratch) : sums(row) {
    scratch.clear();
    ByteWriter(scratch).varint(number);
    key_bytes = static_cast<std::uint32_t>(scratch.size());
    std::ranges::copy(scratch, key.begin());
  }

  const double* sums;
  std::array<std::byte, 4> key{};
  std::uint32_t key_bytes;
};

/// Appends the sums that are not zero. Nothing can predict which those are, so all are written and those
/// kept.
void save_rows(std::span<const KeyedRow> rows, std::vector<Bytes>& neurons) {
  Bytes scratch(rows.size() * (sizeof(KeyedRow::key) + sizeof(double)));
  for (std::size_t neuron = 0; neuron < neurons.size(); ++neuron) {
    std::byte* end = scratch.data();
    for (const KeyedRow& row : rows) {
      const double sum = row.sums[neuron];
      const std::size_t key_bytes = row.key_bytes;
      std::memcpy(end, &row.key, sizeof row.key);
      std::memcpy(end + key_bytes, &sum, sizeof sum);
      end += (key_bytes + sizeof sum) * static_cast<std::size_t>(std::bit_cast<std::uint64_t>(sum) << 1 != 0);
    }
    neurons[neuron].insert(neurons[neuron].end(), scratch.data(), end);
  }
}

}  // namespace

PendingInput::Form PendingInput::form_for(const InputGeometry& geometry, const InputGrid& grid) {
  return grid.planes() > 1 || plane_bytes(geometry) > largest_summed_ring_bytes ? Form::queued : Form::summed;
}

double PendingInput::predict_bytes(const InputGeometry& geometry, const InputGrid& grid, double deliveries) {
  const auto plane = static_cast<double>(plane_bytes(geometry));
  if (form_for(geometry, grid) == Form::summed) return plane;
  const double planes = static_cast<double>(grid.planes());
  const double scratch = planes * sizeof(double) * geometry.block_cells();
  const double started_chunks = std::min<double>(deliveries / 2, geometry.blocks()) / 2;
  const double queues = deliveries * sizeof(Delivery) + started_chunks * BlockQueues::chunk_bytes;
  return scratch + (queues < queue_allowance * plane ? queues : (queue_allowance + planes) * plane);
}

PendingInput::PendingInput(const InputGeometry& geometry, const InputGrid& grid, Form form)
    : geometry_(geometry),
      grid_(grid),
      form_(form),
      planes_(grid.planes()),
      ahead_shift_(1 + std::bit_width((planes_ - 1) | 1)) {
  if (form == Form::queued) {
    scratch_ = LargeArray<double>(planes_ * geometry.block_cells());
    queues_ = BlockQueues(geometry.blocks(), queue_allowance * plane_bytes(geometry));
  }
  clear();
}

void PendingInput::clear() {
  ring_ = LargeArray<double>(planes_ * geometry_.ring_cells());
  in_ring_.assign(geometry_.blocks(), form_ == Form::summed ? InRing::now : InRing::never);
  for (std::uint32_t block = 0; form_ == Form::queued && block < geometry_.blocks(); ++block)
    queues_.clear(block);
}

PendingInput::Sums PendingInput::ring_block(std::uint32_t block) {
  return {&ring_[std::size_t{block} * geometry_.block_cells()], geometry_.ring_cells()};
}

PendingInput::Sums PendingInput::scratch() { return {scratch_.data(), geometry_.block_cells()}; }

void PendingInput::add(const DeliveryBatch& batch) {
  const std::size_t size = batch.size;
  const Cell* cells = batch.cells.data();
  const float* weights = batch.weights.data();
  if (form_ == Form::summed) {
    double* ring = ring_.data();
    constexpr std::size_t ahead = DeliveryBatch::slack / 2;
    for (std::size_t i = 0; i < std::min(ahead, size); ++i) prefetch_to_write(ring + cells[i]);
#pragma GCC unroll 4
    for (std::size_t i = 0; i < size; ++i) {
      prefetch_to_write(ring + cells[i + ahead]);
      ring[cells[i]] += weights[i];
    }
    return;
  }
  const std::uint32_t* blocks = batch.blocks.data();
  for (std::size_t i = 0; i < size;) {
    const std::size_t end = std::min(size, i + BlockQueues::most_at_once);
    make_room(end - i);
    for (; i < end; ++i) queues_.append(blocks[i], {cells[i], weights[i]});
  }
}

void PendingInput::add(std::span<const Delivery> deliveries) {
  if (form_ == Form::summed) {
    double* ring = ring_.data();
    for (const Delivery delivery : deliveries) ring[delivery.cell] += delivery.weight;
    return;
  }
  // Multiplying by this divides any 32-bit number exactly.
  __extension__ using Wide = unsigned __int128;
  const std::uint64_t per_block = ~std::uint64_t{0} / geometry_.block_cells() + 1;
  while (!deliveries.empty()) {
    const auto part = deliveries.first(std::min(deliveries.size(), BlockQueues::most_at_once));
    deliveries = deliveries.subspan(part.size());
    make_room(part.size());
    for (const Delivery delivery : part) {
      queues_.append(static_cast<std::uint32_t>(Wide{per_block} * delivery.cell >> 64), delivery);
    }
  }
}

void PendingInput::add_queue(std::uint32_t block, Sums sums) const {
  const Cell first = block * geometry_.block_cells();
  if (planes_ == 1) {
    queues_.for_each(block, [=](Delivery delivery) { sums.cells[delivery.cell - first] += delivery.weight; });
    return;
  }
  queues_.for_each(block, [sums, first, &grid = grid_](Delivery delivery) {
    grid.add(delivery.weight, sums.cells + (delivery.cell - first), sums.plane_stride);
  });
}

void PendingInput::fold_queues() {
  for (std::uint32_t block = 0; block < geometry_.blocks(); ++block) {
    if (queues_.empty(block)) continue;
    in_ring_[block] = InRing::now;
    add_queue(block, ring_block(block));
    queues_.clear(block);
  }
}

InputRows PendingInput::take(Interval steps, std::uint32_t tile, std::span<const SourceId> neurons) {
  const std::uint32_t block = geometry_.block_of(steps.first, tile);
  const std::uint32_t row_cells = 2 * geometry_.sign_cells;
  Sums sums = ring_block(block);
  if (form_ == Form::queued) {
    // A part of a window leaves input in the block's other rows: its own, or that of the ring's next turn.
    const bool whole = steps.steps() == geometry_.window_steps;
    const bool in_ring = in_ring_[block] == InRing::now;
    if (!in_ring) sums = scratch();
    add_queue(block, sums);
    queues_.clear(block);
    if (in_ring && whole) in_ring_[block] = InRing::once;
    if (!in_ring && !whole) put_back_other_rows(steps, block);
  }
  for (Step step = steps.first; grid_.needs_adding_up() && step <= steps.last; ++step) {
    const auto rest = neurons.subspan(std::size_t{tile} << geometry_.tile_bits);
    double* row = sums.cells + std::size_t{step % geometry_.window_steps} * row_cells;
    grid_.add_up(rest.first(std::min<std::size_t>(rest.size(), geometry_.tile_size())), row,
                 row + geometry_.sign_cells, sums.plane_stride);
  }
  return {.excitatory = sums.cells,
          .inhibitory = sums.cells + geometry_.sign_cells,
          .stride = row_cells,
          .rows = geometry_.window_steps,
          .limit = grid_.limit()};
}

void PendingInput::put_back_other_rows(Interval steps, std::uint32_t block) {
  const Sums sums = scratch();
  const std::uint32_t row_cells = 2 * geometry_.sign_cells;
  const Cell first = block * geometry_.block_cells();
  for (Step step = steps.last + 1; step < steps.first + geometry_.window_steps; ++step) {
    const Cell row = step % geometry_.window_steps * row_cells;
    for (Cell cell = row; cell < row + row_cells; ++cell) {
      for (std::size_t plane = 0; plane < planes_; ++plane)
        add_sum(first + cell, plane, std::exchange(sums.plane(plane)[cell], 0));
    }
  }
}

void PendingInput::save(Step step, std::uint32_t tile, std::vector<Bytes>& neurons) {
  neurons.resize(std::min(geometry_.tile_size(), geometry_.sign_cells));
  for (Bytes& bytes : neurons) bytes.clear();
  const Step window = geometry_.window_steps;
  std::vector<KeyedRow> rows;
  Bytes key_scratch;
  for (Interval steps{0, step}; steps.last - step < geometry_.max_delay;) {
    steps = geometry_.part_of_window(steps.last + 1, step + geometry_.max_delay);
    const std::uint32_t block = geometry_.block_of(steps.first, tile);
    const bool queued = form_ == Form::queued && !queues_.empty(block);
    if (!queued && in_ring_[block] != InRing::now) continue;

    Sums sums = ring_block(block);
    if (queued) {  // summed in scratch space, so that saving does not make the ring take memory
      for (std::size_t plane = 0; plane < planes_ && in_ring_[block] == InRing::now; ++plane)
        std::copy_n(sums.plane(plane), geometry_.block_cells(), scratch().plane(plane));
      sums = scratch();
      add_queue(block, sums);
    }
    rows.clear();
    for (Step arrival = steps.first; arrival <= steps.last; ++arrival) {
      for (const std::uint64_t sign : {std::uint64_t{0}, inhibitory_bit}) {
        const std::uint64_t key = std::uint64_t{arrival - step} << ahead_shift_ | sign;
        const std::size_t row = (arrival % window * 2 + sign) * geometry_.sign_cells;
        for (std::size_t plane = 0; plane < planes_; ++plane)
          rows.emplace_back(key | plane << 1, sums.plane(plane) + row, key_scratch);
      }
    }
    save_rows(rows, neurons);
    if (queued) std::fill(scratch_.begin(), scratch_.end(), 0);
  }
  for (Bytes& bytes : neurons) ByteWriter(bytes).varint(0);
}

void PendingInput::load(Step step, std::uint32_t index, ByteReader& in) {
  while (const std::uint64_t key = in.varint()) {
    const std::uint64_t ahead = key >> ahead_shift_;
    const std::size_t plane = (key - (ahead << ahead_shift_)) >> 1;
    if (ahead == 0 || ahead > geometry_.max_delay || plane >= planes_) {
      throw FormatError("a neuron's pending input does not fit the model");
    }
    const Cell sign = (key & inhibitory_bit) != 0 ? geometry_.sign_cells : 0;
    add_sum(geometry_.cell_of(static_cast<Step>(step + ahead), index) + sign, plane, in.get<double>());
  }
}

void PendingInput::add_sum(Cell cell, std::size_t plane, double sum) {
  // As up to three deliveries where that is exact, so that the ring need not take memory.
  while (form_ == Form::queued && planes_ == 1 && sum != 0 && std::isnormal(leading_part(sum))) {
    add({cell, leading_part(sum)});
    sum -= leading_part(sum);
  }
  if (sum == 0) return;
  ring_[plane * geometry_.ring_cells() + cell] += sum;
  in_ring_[cell / geometry_.block_cells()] = InRing::now;
}

std::size_t PendingInput::bytes() const {
  const std::size_t touched = in_ring_.size() - std::count(in_ring_.begin(), in_ring_.end(), InRing::never);
  return touched * planes_ * geometry_.block_cells() * sizeof(double) + scratch_.bytes() + queues_.bytes();
}

}  // namespace spikemux::sim
