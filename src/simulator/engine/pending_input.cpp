#include "simulator/engine/pending_input.hpp"

#include <algorithm>
#include <utility>

#include "simulator/engine/double_weights.hpp"

namespace spikemux::sim {
namespace {

/// Queues may take this many times the memory of the folded blocks.
constexpr std::size_t queue_allowance = 3;

/// A stored sum's key holds the steps until it arrives, then its plane in at least one bit, then this bit.
/// Key 0 ends a neuron's sums.
constexpr std::uint64_t inhibitory_bit = 1;

std::size_t plane_bytes(const InputGeometry& geometry) { return geometry.ring_cells() * sizeof(double); }

/// Doubles are added straight to the folded blocks if those are small enough. That beats queueing their parts
/// (journal/given-weights.md).
bool folds_doubles(const InputGeometry& geometry, const InputGrid& grid) {
  constexpr std::size_t most_bytes = 64 << 20;
  return grid.has_doubles() && grid.planes() * plane_bytes(geometry) <= most_bytes;
}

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

double PendingInput::predict_bytes(const InputGeometry& geometry, const InputGrid& grid, RingShape ring,
                                   double queued) {
  const auto plane = static_cast<double>(plane_bytes(geometry));
  const double planes = static_cast<double>(grid.planes());
  const double scratch = planes * sizeof(double) * geometry.block_cells();
  const double started_chunks = std::min<double>(queued / 2, geometry.blocks()) / 2;
  const double parts = grid.has_doubles() ? 3 : 1;
  const double queues = parts * queued * BlockQueues::entry_bytes + started_chunks * BlockQueues::chunk_bytes;
  return static_cast<double>(large_array_footprint(ring.bytes(geometry.neurons))) + scratch +
         std::min(queues, queue_allowance * plane) +
         (queues >= queue_allowance * plane || folds_doubles(geometry, grid) ? planes * plane : 0);
}

PendingInput::PendingInput(const InputGeometry& geometry, const InputGrid& grid, RingShape ring)
    : geometry_(geometry),
      grid_(grid),
      ring_(geometry, ring),
      planes_(grid.planes()),
      ahead_shift_(1 + std::bit_width((planes_ - 1) | 1)),
      scratch_(planes_ * geometry.block_cells()),
      queues_(geometry.blocks(), queue_allowance * plane_bytes(geometry)) {
  restart_at(0);
}

void PendingInput::restart_at(Step step) {
  now_ = step;
  ring_.clear();
  folded_ = LargeArray<double>(planes_ * geometry_.ring_cells());
  folded_state_.assign(geometry_.blocks(), Folded::never);
  for (std::uint32_t block = 0; block < geometry_.blocks(); ++block) queues_.clear(block);
}

PendingInput::Sums PendingInput::folded_block(std::uint32_t block) {
  return {&folded_[std::size_t{block} * geometry_.block_cells()], geometry_.ring_cells()};
}

PendingInput::Sums PendingInput::scratch() { return {scratch_.data(), geometry_.block_cells()}; }

void PendingInput::add(DeliveryBatch& batch, Step last_arrival) {
  if (batch.doubles.empty() || !folds_doubles(geometry_, grid_))
    return deliver_as_floats(batch, [&] { add_floats(batch, last_arrival); });
  batch.locate(geometry_, now_);
  Folded* states = folded_state_.data();
  for (const std::uint32_t block : std::span(batch.blocks).first(batch.size)) states[block] = Folded::now;
  grid_.add(batch.doubles, batch.cells.data(), folded_.data(), geometry_.ring_cells());
}

void PendingInput::add_floats(DeliveryBatch& batch, Step last_arrival) {
  if (last_arrival - now_ <= ring_.steps()) {
    for (const auto [synapse, weight] : ring_.add(batch, now_)) {
      const std::uint32_t address = batch.addresses[synapse];
      queue(batch.sent[synapse] + geometry_.delay(address), geometry_.index(address), weight);
    }
    return;
  }
  batch.locate(geometry_, now_);
  const std::size_t size = batch.size;
  const Cell* cells = batch.cells.data();
  const float* weights = batch.weights.data();
  const std::uint32_t* blocks = batch.blocks.data();
  for (std::size_t i = 0; i < size;) {
    const std::size_t end = std::min(size, i + BlockQueues::most_at_once);
    make_room(end - i);
    for (; i < end; ++i) queues_.append(blocks[i], {cells[i], weights[i]});
  }
}

void PendingInput::queue(Step arrival, std::uint32_t index, float weight) {
  queue({geometry_.cell_of(arrival, index) + (std::signbit(weight) ? geometry_.sign_cells : 0), weight});
}

void PendingInput::locate(DeliveryBatch& batch) {
  if (ring_.steps() > 0) {
    ring_.locate(batch, now_);
  } else {
    batch.locate(geometry_, now_);
  }
}

void PendingInput::add(std::span<const Delivery> deliveries) {
  if (ring_.steps() > 0) return ring_.add(deliveries);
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
    queues_.for_each(block, first, [sums](Cell cell, float weight) { sums.cells[cell] += weight; });
    return;
  }
  queues_.for_each(block, first, [sums, &grid = grid_](Cell cell, float weight) {
    grid.add(weight, sums.cells + cell, sums.plane_stride);
  });
}

void PendingInput::fold_queues() {
  for (std::uint32_t block = 0; block < geometry_.blocks(); ++block) {
    if (queues_.empty(block)) continue;
    folded_state_[block] = Folded::now;
    add_queue(block, folded_block(block));
    queues_.clear(block);
  }
}

PendingInput::Sums PendingInput::sum_queued(Interval steps, std::uint32_t block) {
  const bool folded = folded_state_[block] == Folded::now;
  if (!folded && queues_.empty(block)) return scratch();
  const Sums sums = folded ? folded_block(block) : scratch();
  add_queue(block, sums);
  queues_.clear(block);
  // A part of a window leaves input in the block's other rows: its own, or that of the block's next turn.
  const bool whole = steps.steps() == geometry_.window_steps;
  if (folded && whole) folded_state_[block] = Folded::once;
  if (!folded && !whole) put_back_other_rows(steps, block);
  return sums;
}

InputRows PendingInput::take(Interval steps, std::uint32_t tile, std::span<const SourceId> neurons) {
  const std::uint32_t block = geometry_.block_of(steps.first, tile);
  const std::uint32_t first = tile << geometry_.tile_bits;
  neurons = neurons.subspan(first, std::min<std::size_t>(neurons.size() - first, geometry_.tile_size()));
  InputRows rows;
  std::size_t plane_stride = 0;
  if (ring_.steps() > 0 && (ring_.holds_doubles() || !grid_.needs_adding_up()) && queues_.empty(block) &&
      folded_state_[block] != Folded::now) {
    rows = ring_.rows(first, grid_.limit());
  } else {
    const Sums sums = sum_queued(steps, block);
    plane_stride = sums.plane_stride;
    rows = {.excitatory = sums.cells,
            .inhibitory = sums.cells + geometry_.sign_cells,
            .stride = std::size_t{2} * geometry_.sign_cells,
            .rows = geometry_.window_steps,
            .limit = grid_.limit()};
    if (ring_.steps() > 0) ring_.move(steps, first, static_cast<std::uint32_t>(neurons.size()), rows);
  }
  for (Step step = steps.first; grid_.needs_adding_up() && step <= steps.last; ++step) {
    const std::size_t row = step % rows.rows * rows.stride;
    grid_.add_up(neurons, rows.excitatory + row, rows.inhibitory + row, plane_stride);
  }
  return rows;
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

void PendingInput::save(std::uint32_t tile, std::vector<Bytes>& neurons) {
  const Step step = now_;
  const std::uint32_t first = tile << geometry_.tile_bits;
  neurons.resize(std::min(geometry_.tile_size(), geometry_.neurons - first));
  for (Bytes& bytes : neurons) bytes.clear();
  const Step window = geometry_.window_steps;
  std::vector<KeyedRow> rows;
  Bytes key_scratch;
  for (Interval steps{0, step}; steps.last - step < geometry_.max_delay;) {
    steps = geometry_.part_of_window(steps.last + 1, step + geometry_.max_delay);
    const std::uint32_t block = geometry_.block_of(steps.first, tile);
    const bool folded = folded_state_[block] == Folded::now;
    if (!folded && queues_.empty(block) && steps.first > step + ring_.steps()) continue;

    // Summed in scratch space, so that saving changes nothing and does not make the folded blocks take
    // memory.
    const Sums sums = scratch();
    for (std::size_t plane = 0; folded && plane < planes_; ++plane)
      std::copy_n(folded_block(block).plane(plane), geometry_.block_cells(), sums.plane(plane));
    add_queue(block, sums);
    rows.clear();
    for (Step arrival = steps.first; arrival <= steps.last; ++arrival) {
      for (const std::uint64_t sign : {std::uint64_t{0}, inhibitory_bit}) {
        const std::uint64_t key = std::uint64_t{arrival - step} << ahead_shift_ | sign;
        const std::size_t row = (arrival % window * 2 + sign) * geometry_.sign_cells;
        if (arrival - step <= ring_.steps())
          ring_.add_to(sums.cells + row, arrival, sign != 0, first,
                       static_cast<std::uint32_t>(neurons.size()));
        for (std::size_t plane = 0; plane < planes_; ++plane)
          rows.emplace_back(key | plane << 1, sums.plane(plane) + row, key_scratch);
      }
    }
    save_rows(rows, neurons);
    std::fill(scratch_.begin(), scratch_.end(), 0);
  }
  for (Bytes& bytes : neurons) ByteWriter(bytes).varint(0);
}

void PendingInput::load(std::uint32_t index, ByteReader& in) {
  while (const std::uint64_t key = in.varint()) {
    const std::uint64_t ahead = key >> ahead_shift_;
    const std::size_t plane = (key - (ahead << ahead_shift_)) >> 1;
    if (ahead == 0 || ahead > geometry_.max_delay || plane >= planes_) {
      throw FormatError("a neuron's pending input does not fit the model");
    }
    const Cell sign = (key & inhibitory_bit) != 0 ? geometry_.sign_cells : 0;
    add_sum(geometry_.cell_of(static_cast<Step>(now_ + ahead), index) + sign, plane, in.get<double>());
  }
}

void PendingInput::add_sum(Cell cell, std::size_t plane, double sum) {
  // As up to three deliveries where that is exact, so that the folded blocks need not take memory.
  while (planes_ == 1 && sum != 0 && std::isnormal(leading_part(sum))) {
    queue({cell, leading_part(sum)});
    sum -= leading_part(sum);
  }
  if (sum == 0) return;
  folded_[plane * geometry_.ring_cells() + cell] += sum;
  folded_state_[cell / geometry_.block_cells()] = Folded::now;
}

std::size_t PendingInput::bytes() const {
  const std::size_t touched =
      folded_state_.size() - std::count(folded_state_.begin(), folded_state_.end(), Folded::never);
  return touched * planes_ * geometry_.block_cells() * sizeof(double) + ring_.bytes() + scratch_.bytes() +
         queues_.bytes();
}

}  // namespace spikemux::sim
