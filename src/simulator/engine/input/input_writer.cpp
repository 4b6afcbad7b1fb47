#include "simulator/engine/input/input_writer.hpp"

#include <array>

#include "simulator/engine/input/double_weights.hpp"
#include "simulator/engine/input/window_splitter.hpp"
#include "simulator/engine/rows/row_batches.hpp"
#include "simulator/engine/rows/short_rows.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/engine/input/input_writer.cpp"
#include <hwy/foreach_target.h>

#include "simulator/engine/input/item_packer-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {
namespace {

/// A longer row is read in pieces, so that its deliveries stay in the first-level cache.
constexpr std::uint32_t longest_piece = 384;
constexpr std::size_t most_staged = RowBatches::synapses + longest_piece;

/// A larger ring has left a core's second-level cache by the time a cell is needed again.
constexpr std::size_t cached_ring_bytes = 1 << 20;
/// A ring's cells are asked for so many deliveries ahead.
constexpr std::size_t cell_lead = 32;

/// The two ways have the same calls. stager() gives a function that takes vectors of deliveries to the place
/// `at` in the first-level cache, and flush() takes them from there one by one, while it asks for the `lines`
/// of later rows.
class Direct {
 public:
  /// For static rows, which gain from prefetches even if a worker's ring is small, but not in a block's.
  Direct(PendingInput& input, Worker worker, SumBlock& ring) : input_(input), worker_(worker), ring_(ring) {}
  /// Learning has prefetches of its own under way, and loses by those for a cached ring.
  Direct(PendingInput& input, Worker worker, SumBlock& ring, DeliveryBatch& batch)
      : input_(input),
        worker_(worker),
        ring_(ring),
        doubles_(batch.doubles.empty() ? nullptr : batch.doubles.data()),
        prefetches_(SumBlock::bytes_for(input.ring_geometry(), input.grid()) > cached_ring_bytes) {}

  HWY_INLINE auto stager() {
    const InputGeometry& geometry = input_.ring_geometry();
    return [this, target_cells = TargetCells(geometry), per_unit = per_unit_of(input_.grid()),
            rows = all(geometry.window_steps),
            to_row = all(input_.now(worker_) % geometry.window_steps - (input_.now(worker_) + 1)),
            row_cells = all(2 * geometry.sign_cells)](std::size_t at, WordVector position, WordVector arrival,
                                                      hn::Vec<Floats> weight) SPIKEMUX_INLINE_LAMBDA {
      const WordVector ahead = arrival + to_row;
      const WordVector row = hn::Min(ahead, ahead - rows);  // the smaller has not wrapped around 0
      hn::StoreU(row * row_cells + target_cells(position, weight), words, &cells_[at]);
      hn::StoreU(amounts_of(weight, per_unit), words, &amounts_[at]);
    };
  }

  HWY_NOINLINE void flush(std::size_t size, Lines lines = {}) {
    if (doubles_ != nullptr)
      return ring_.add_doubles({std::exchange(doubles_, doubles_ + size), size}, cells_.data());
    // Where the cells miss the cache, the further stores for undoing a batch cost more than its checks.
    const std::size_t batch_size = prefetches_ ? 0 : size;
    ring_.add_all(are_coarse(input_.grid(), amounts_.data(), size), batch_size,
                  [&](const auto* sums, auto add) {
                    std::size_t i = 0;
                    if (!prefetches_) {
                      const Lines spread = lines.first(std::min(lines.size(), size / 8));
                      for (const std::byte* line : spread) {
                        prefetch(line);
#pragma GCC unroll 8
                        for (std::size_t nth = 0; nth < 8; ++nth) add(cells_[i + nth], amounts_[i + nth]);
                        i += 8;
                      }
                      fetch_all(lines.subspan(spread.size()));
                    } else {
                      fetch_all(lines);
                      for (const Cell cell : std::span(cells_).first(std::min(size, cell_lead)))
                        prefetch_to_write(sums + cell);
#pragma GCC unroll 8
                      for (; i + cell_lead < size; ++i) {
                        prefetch_to_write(sums + cells_[i + cell_lead]);
                        add(cells_[i], amounts_[i]);
                      }
                    }
#pragma GCC unroll 8
                    for (; i < size; ++i) add(cells_[i], amounts_[i]);
                  });
  }

 private:
  const PendingInput& input_;
  Worker worker_;
  SumBlock& ring_;
  double* doubles_ = nullptr;  // if not null, those that are to be added next in place of the weights
  bool prefetches_ = input_.geometry().is_direct;
  alignas(64) std::array<Cell, most_staged + most_lanes> cells_;
  alignas(64) std::array<Amount, most_staged + most_lanes> amounts_;
};

class Queued {
 public:
  /// `in_stretches` says that neighbours mostly go to one queue.
  Queued(PendingInput& input, Worker worker, bool in_stretches)
      : input_(input), worker_(worker), in_stretches_(in_stretches) {}

  /// InputGeometry::queue_of and row_of, for vectors.
  HWY_INLINE auto stager() {
    const InputGeometry& geometry = input_.geometry();
    const Step windows_past = input_.now(worker_) / geometry.window_steps;
    const float per_step = 1 / static_cast<float>(geometry.window_steps);
    // Adding it leaves a number's nearest integer in the lowest bits, and there counts the windows past too.
    const float rounder = 0x1.8p23F + static_cast<float>(windows_past % geometry.windows());
    return [this, target_cells = TargetCells(geometry), per_unit = per_unit_of(input_.grid()), per_step,
            rounder, first_step = all(windows_past * geometry.window_steps + 1),
            window_mask = all(geometry.windows() - 1), tile_bits = static_cast<int>(geometry.tile_bits),
            window_bits = static_cast<int>(geometry.window_bits), row_cells = all(2 * geometry.sign_cells),
            block_cells = all(geometry.block_cells()),
            rounder_cells = all(std::bit_cast<std::uint32_t>(rounder) * geometry.block_cells())](
               std::size_t at, WordVector position, WordVector arrival,
               hn::Vec<Floats> weight) SPIKEMUX_INLINE_LAMBDA {
      const WordVector step = arrival - first_step;
      // Steps are below 2^17, so the quotient's rounding error is far below the half step of margin.
      const auto quotient = hn::MulAdd(hn::ConvertTo(floats, hn::BitCast(ints, step)),
                                       hn::Set(floats, per_step), hn::Set(floats, (per_step - 1) / 2));
      const WordVector window = hn::BitCast(words, quotient + hn::Set(floats, rounder));
      const WordVector tile = hn::ShiftLeftSame(hn::ShiftRightSame(position, tile_bits), window_bits);
      hn::StoreU(hn::OrAnd(tile, window, window_mask), words, &queues_[at]);
      const WordVector cell =
          step * row_cells + rounder_cells + target_cells(position, weight) - window * block_cells;
      const WordVector amount = amounts_of(weight, per_unit);
      hn::StoreInterleaved2(per_unit == 0 ? amount : hn::Or(amount, hn::ShiftLeft<31>(cell)),
                            per_unit == 0 ? cell : hn::ShiftRight<1>(cell), words,
                            reinterpret_cast<std::uint32_t*>(&items_[at]));
    };
  }

  HWY_NOINLINE void flush(std::size_t size, Lines lines = {}) {
    if (!are_coarse(input_.grid(), items_.data(), size)) input_.expect_fine_weights(worker_);
    const std::size_t lines_a_part = 1 + lines.size() * part / size;
    if (in_stretches_) {
      append_stretches(size, lines, lines_a_part);
    } else {
      std::size_t first = 0;
      for (; !(lines = fetch_first(lines, lines_a_part)).empty(); first += part)
        append_each(first, first + part);
      append_each(first, size);
    }
    input_.bound_queues(worker_);
  }

 private:
  /// A stretch is copied in so many items at a time, whose excess the next one overwrites.
  static constexpr std::size_t copied = 8;
  /// Some lines are asked for before each part of so many deliveries.
  static constexpr std::size_t part = 64;

  HWY_NOINLINE void append_each(std::size_t first, std::size_t end) {
    input_.writer(worker_).append(&queues_[first],
                                  std::span<const QueuedDelivery>(&items_[first], end - first));
  }

  HWY_INLINE void append_stretches(std::size_t size, Lines lines, std::size_t lines_a_part) {
    const auto writer = input_.writer(worker_);
    const ItemPacker pack{};
    queues_[size] = ~0U;
    for (std::size_t first = 0, word = 0; word < size; word += 64) {
      lines = fetch_first(lines, lines_a_part);
      std::uint64_t lasts = 0;
      for (std::size_t i = 0; i < 64; i += hn::Lanes(words)) {
        const auto differs =
            hn::Ne(hn::LoadU(words, &queues_[word + i]), hn::LoadU(words, &queues_[word + i + 1]));
        lasts |= std::uint64_t{bits_of(words, differs, hn::Lanes(words))} << i;
      }
      for (lasts &= ~std::uint64_t{0} >> (64 - std::min<std::size_t>(64, size - word)); lasts != 0;
           lasts &= lasts - 1) {
        const std::size_t end = word + std::countr_zero(lasts) + 1;
        if (std::byte* out = writer.make_room(queues_[first], end - first)) [[likely]] {
          do {
            pack.template copy<copied>(&items_[first], out);
            out += copied * QueuedDelivery::bytes;
          } while (HWY_UNLIKELY((first += copied) < end));
        } else {
          append_each(first, end);
        }
        first = end;
      }
    }
  }

  PendingInput& input_;
  Worker worker_;
  bool in_stretches_;
  alignas(64) std::array<std::uint32_t, most_staged + 65> queues_;
  alignas(64) std::array<QueuedDelivery, most_staged + most_lanes> items_;
};

/// Returns the number of synapses. A function of its own keeps the constants in registers.
template <class Way>
HWY_NOINLINE std::size_t stage_rows(Way& way, const SynapseStore& store, std::span<const RowSpike> rows,
                                    std::uint32_t first_target) {
  std::size_t size = 0;
  for_each_vector(store.format(), store.record(0), rows, first_target,
                  [&size, stage = way.stager()](std::size_t used, WordVector position, WordVector delay,
                                                WordVector sent, hn::Vec<Floats> weight)
                      SPIKEMUX_INLINE_LAMBDA {
                        stage(size, position, sent + delay, weight);
                        size += used;
                      });
  return size;
}

template <class Way>
void write_rows_through(Way&& way, const SynapseStore& store, std::span<const RowSpike> rows,
                        std::uint32_t first_target) {
  const auto write = [&](std::span<const RowSpike> pieces) {
    RowBatches batches(store, pieces, hn::Lanes(words));
    for (std::span<const RowSpike> some = batches.next(); !some.empty(); some = batches.next()) {
      Lines lines = batches.list_lines();
      lines = fetch_first(lines, lines.size() / 3);
      way.flush(stage_rows(way, store, some, first_target), lines);
    }
  };
  if (std::ranges::all_of(rows, [](const RowSpike& row) { return row.count <= longest_piece; }))
    return write(rows);
  std::vector<RowSpike> pieces;
  pieces.reserve(2 * rows.size());
  for (RowSpike rest : rows) {
    for (std::uint32_t parts = (rest.count - 1) / longest_piece + 1; parts > 0; --parts) {
      const std::uint32_t count = pieces.emplace_back(rest).count = rest.count / parts;
      rest.first += count;
      rest.count -= count;
    }
  }
  write(pieces);
}

template <class Way>
HWY_NOINLINE void write_short_rows(Way&& way, const SynapseStore& store, std::span<const RowSpike> rows,
                                   std::uint32_t first_target) {
  ShortRows short_rows(store, rows);
  while (const std::uint32_t size = short_rows.next()) {
    std::size_t at = 0;
    const RowSpike copies = {{.count = size}};
    for_each_vector(store.format(), short_rows.records(), {&copies, 1}, first_target,
                    [&at, sent = short_rows.sent(), stage = way.stager()](
                        std::size_t used, WordVector position, WordVector delay, WordVector /*sent*/,
                        hn::Vec<Floats> weight) SPIKEMUX_INLINE_LAMBDA {
                      stage(at, position, hn::LoadU(words, sent + at) + delay, weight);
                      at += used;
                    });
    way.flush(size);
  }
}

template <class Way>
void write_batch_through(Way&& way, const DeliveryBatch& batch) {
  for (std::size_t first = 0; first < batch.size; first += most_staged) {
    const std::size_t size = std::min(most_staged, batch.size - first);
    const std::uint32_t* positions = &batch.positions[first];
    const Step* delays = &batch.delays[first];
    const Step* sent = &batch.sent[first];
    const float* weights = &batch.weights[first];
    const auto stage = way.stager();
    for (std::size_t i = 0; i < size; i += hn::Lanes(words)) {
      stage(i, hn::LoadU(words, positions + i), hn::LoadU(words, sent + i) + hn::LoadU(words, delays + i),
            hn::LoadU(floats, weights + i));
    }
    way.flush(size);
  }
}

/// Null unless all deliveries can go to one.
SumBlock* ring_for(PendingInput& input, Worker worker, const DeliveryBatch& batch) {
  const InputGeometry& geometry = input.geometry();
  if (geometry.is_direct) return input.ring_for(worker, worker, 0);
  if (geometry.ring_steps == 0 || batch.size == 0) return nullptr;
  std::uint32_t differences = 0;
  Step last = 0;
  for (std::size_t i = 0; i < batch.size; ++i) {
    differences |= batch.positions[i] ^ batch.positions[0];
    last = std::max(last, batch.sent[i] + batch.delays[i]);
  }
  if (differences >> geometry.tile_bits != 0) return nullptr;
  return input.ring_for(worker, batch.positions[0] >> geometry.tile_bits, last);
}

}  // namespace

void write_rows(PendingInput& input, Worker worker, SumBlock* ring, const SynapseStore& store,
                std::span<const RowSpike> rows, std::uint32_t first_target) {
  if (ShortRows::suit(rows)) {
    if (ring != nullptr) return write_short_rows(Direct(input, worker, *ring), store, rows, first_target);
    return write_short_rows(Queued(input, worker, false), store, rows, first_target);
  }
  if (ring != nullptr) return write_rows_through(Direct(input, worker, *ring), store, rows, first_target);
  write_rows_through(Queued(input, worker, store.has_stretches()), store, rows, first_target);
}

/// False if it has to be queued.
bool add_batch_to_ring(PendingInput& input, Worker worker, DeliveryBatch& batch) {
  SumBlock* ring = ring_for(input, worker, batch);
  if (ring != nullptr) write_batch_through(Direct(input, worker, *ring, batch), batch);
  return ring != nullptr;
}

void queue_batch(PendingInput& input, Worker worker, DeliveryBatch& batch) {
  write_batch_through(Queued(input, worker, false), batch);
}

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {

HWY_EXPORT(write_rows);
HWY_EXPORT(add_batch_to_ring);
HWY_EXPORT(queue_batch);

void add_rows(PendingInput& input, Worker worker, const SynapseStore& store, std::span<const RowSpike> rows,
              std::uint32_t first_target, Step longest_delay) {
  const bool has_one_tile = store.format().target_bits <= input.geometry().tile_bits;
  SumBlock* ring = !has_one_tile ? nullptr
                                 : input.ring_for(worker, first_target >> input.geometry().tile_bits,
                                                  std::uint64_t{input.now(worker)} +
                                                      std::min(longest_delay, input.geometry().max_delay));
  HWY_DYNAMIC_DISPATCH(write_rows)(input, worker, ring, store, rows, first_target);
}

void queue_kept_rows(PendingInput& input, Worker worker, std::uint32_t tile) {
  for (const KeptRows& kept : input.take_kept_rows(tile)) {
    const SynapseStore& store = *kept.store;
    std::vector<RowSpike> rows;
    rows.reserve(kept.rests.size());
    for (const KeptRows::Rest& rest : kept.rests)
      rows.push_back({{(rest.records - store.record(0)) / store.record_bytes(), rest.count}, rest.sent});
    add_rows(input, worker, store, rows, tile << input.geometry().tile_bits, max_step);
  }
}

void add_batch(PendingInput& input, Worker worker, DeliveryBatch& batch) {
  if (HWY_DYNAMIC_DISPATCH(add_batch_to_ring)(input, worker, batch)) return;
  deliver_as_floats(batch, [&] {
    if (!queue_by_window(input, worker, batch)) HWY_DYNAMIC_DISPATCH(queue_batch)(input, worker, batch);
  });
  if (batch.doubles.empty() || !input.grid().has_tiny_planes()) return;
  for (std::size_t i = 0; i < batch.size; ++i) {
    if (batch.doubles[i] != 0)
      input.add_unqueued(worker, batch.positions[i], batch.sent[i] + batch.delays[i], batch.doubles[i]);
  }
}

}  // namespace spikemux::sim
#endif
