#include "simulator/engine/state/stored_input.hpp"

#include <algorithm>

#include "simulator/engine/input/input_writer.hpp"

namespace spikemux::sim {
namespace {

/// A stored sum's key holds the steps until it arrives, then its plane in at least one bit, then this bit.
/// Key 0 ends a neuron's sums. The planes are the plain grid's, and plane 0 also stands for any other grid's.
/// A sum of 0 says that those behind it had more room than the plain grid has.
constexpr std::uint64_t inhibitory_bit = 1;

unsigned ahead_shift_for(const InputGrid& grid, std::uint8_t fixed_bits) {
  return 1 + (fixed_bits > 0 ? fixed_bits : plane_bits_for(grid.plain().planes()));
}

std::uint64_t key_of(const InputGrid& grid, SumKeys keys, const StoredSum& sum) {
  const std::size_t plane = keys.own > 0 || !grid.is_plain() ? 0 : sum.plane;
  return std::uint64_t{sum.ahead} << ahead_shift_for(grid, keys.own) | plane << 1 |
         (sum.inhibitory ? inhibitory_bit : 0);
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
void save_rows(std::span<const KeyedRow> rows, std::span<Bytes> neurons) {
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

/// Appends a sum of 0 for each neuron that has one of at least that size.
void vouch_for_sums_from(double size, std::span<const KeyedRow> rows, std::span<Bytes> neurons) {
  for (std::size_t neuron = 0; neuron < neurons.size(); ++neuron) {
    if (std::ranges::all_of(rows, [&](const KeyedRow& row) { return std::abs(row.sums[neuron]) < size; }))
      continue;
    ByteWriter out(neurons[neuron]);
    out.raw(std::span(rows.front().key).first(rows.front().key_bytes));
    out.put(0.0);
  }
}

}  // namespace

std::uint8_t plane_bits_for(std::size_t planes) { return std::bit_width((planes - 1) | 1); }

void read_stored_sums(const InputGrid& grid, SumKeys keys, const NeuronModel& neuron, Step max_delay,
                      ByteReader& in, const std::function<void(const StoredSum&)>& take) {
  const unsigned shift = ahead_shift_for(grid, keys.own);
  const bool is_plain = grid.is_plain();
  std::vector<double> parts;
  bool had_more_room = false;
  while (const std::uint64_t key = in.varint()) {
    const std::uint64_t ahead = key >> shift;
    const std::size_t plane = keys.own > 0 ? 0 : (key - (ahead << shift)) >> 1;
    if (ahead == 0 || ahead > max_delay || plane >= grid.plain().planes())
      throw FormatError("a neuron's pending input does not fit the model");
    const StoredSum sum{static_cast<Step>(ahead), (key & inhibitory_bit) != 0, plane, in.get<double>()};
    had_more_room |= sum.value == 0;
    if (sum.value == 0) continue;
    // Earlier releases could save a plane that was no longer exact. That must stop even a run with more room.
    const bool fitted = had_more_room || (keys.own > 0 && std::abs(sum.value) < keys.limit);
    if (has_limited_sums(neuron) && (plane > 0 || !fitted) &&
        !(std::abs(sum.value) < grid.plain().quanta()[plane] * 0x1p53)) {
      take({sum.ahead, sum.inhibitory, 0, sum.inhibitory ? -grid.limit() : grid.limit()});
      continue;
    }
    if (is_plain && grid.sums().plane(plane).part_of(sum.value) == sum.value) {
      take(sum);
      continue;
    }
    parts.assign(grid.planes(), 0);
    grid.add(sum.value, parts.data(), 1);
    for (std::size_t each = 0; each < parts.size(); ++each) {
      if (parts[each] != 0) take({sum.ahead, sum.inhibitory, each, parts[each]});
    }
  }
}

void write_stored_sums(const InputGrid& grid, SumKeys keys, std::span<const StoredSum> sums,
                       ByteWriter& out) {
  for (const StoredSum& sum : sums) {
    out.varint(key_of(grid, keys, sum));
    out.put(sum.value);
  }
  out.varint(0);
}

StoredInput::StoredInput(const Network& network, PendingInput& input)
    : network_(network),
      geometry_(network.geometry()),
      input_(input),
      grid_(network.grid()),
      keys_(network.model().sum_keys) {}

const NeuronModel& StoredInput::neuron_at(std::uint32_t position) const {
  return *population_of(network_.model(), network_.share().neurons()[position]).model;
}

void StoredInput::visit_rows(Worker worker, std::uint32_t tile,
                             const std::function<void(std::span<const SumRow>)>& visit) const {
  queue_kept_rows(input_, worker, tile);
  const Step now = input_.now(worker);
  std::vector<SumRow> rows;
  input_.for_pending_windows(worker, [&](Interval steps) {
    input_.peek(worker, tile, steps.first, [&](SumBlock& block) {
      rows.clear();
      for (Step arrival = steps.first; arrival <= steps.last; ++arrival) {
        const std::size_t planes = block.settle(arrival);
        for (const bool inhibitory : {false, true}) {
          for (std::size_t plane = 0; plane < planes; ++plane)
            rows.push_back({{arrival - now, inhibitory, plane}, block.sums_of(arrival, inhibitory, plane)});
        }
      }
      visit(rows);
    });
  });
}

bool StoredInput::save(Worker worker, std::uint32_t tile, std::span<Bytes> neurons) const {
  for (Bytes& bytes : neurons) bytes.clear();
  std::vector<KeyedRow> keyed;
  Bytes key_scratch;
  bool is_exact = true;
  visit_rows(worker, tile, [&](std::span<const SumRow> rows) {
    keyed.clear();
    for (const SumRow& row : rows) {
      keyed.emplace_back(key_of(grid_, keys_, row.cell), row.sums, key_scratch);
      if (row.cell.plane > 0) continue;  // The other planes carry into the first.
      for (std::uint32_t nth = 0; nth < neurons.size(); ++nth) {
        if (!grid_.is_exact(0, row.sums[nth])) [[unlikely]]
          is_exact &= !has_limited_sums(neuron_at((tile << geometry_.tile_bits) + nth));
      }
    }
    if (grid_.limit() > grid_.plain().limit()) vouch_for_sums_from(grid_.plain().limit(), keyed, neurons);
    save_rows(keyed, neurons);
  });
  for (Bytes& bytes : neurons) ByteWriter(bytes).varint(0);
  return is_exact;
}

void StoredInput::list(Worker worker, std::uint32_t tile, std::span<std::vector<StoredSum>> neurons) const {
  for (std::vector<StoredSum>& sums : neurons) sums.clear();
  visit_rows(worker, tile, [&](std::span<const SumRow> rows) {
    for (const SumRow& row : rows) {
      for (std::size_t neuron = 0; neuron < neurons.size(); ++neuron) {
        if (row.sums[neuron] != 0) neurons[neuron].emplace_back(row.cell).value = row.sums[neuron];
      }
    }
  });
}

void StoredInput::load(Worker worker, std::uint32_t position, ByteReader& in) const {
  read_stored_sums(grid_, keys_, neuron_at(position), geometry_.max_delay, in,
                   [&](const StoredSum& sum) { add(worker, position, sum); });
}

}  // namespace spikemux::sim
