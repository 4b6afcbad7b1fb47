// A part of a difference is a key and a float32, or a double if the key's lowest bit is set. Above that bit,
// the key has one more than its cell's distance from the part before. Key 0 ends them, and the checksum
// follows.
#include "simulator/engine/state/sum_differences.hpp"

#include <algorithm>
#include <cfloat>
#include <utility>

#include "simulator/engine/input/input_writer.hpp"

namespace spikemux::sim {
namespace {

constexpr std::uint64_t no_cell = ~std::uint64_t{0};

std::uint64_t cell_of(const StoredSum& sum) {
  return std::uint64_t{sum.ahead} << 1 | (sum.inhibitory ? 1 : 0);
}
std::uint64_t first_cell(std::span<const StoredSum> sums) {
  return sums.empty() ? no_cell : cell_of(sums[0]);
}

/// Takes a cell's parts from the front of `sums`.
std::span<const StoredSum> take_cell(std::uint64_t cell, std::span<const StoredSum>& sums) {
  std::size_t count = 0;
  while (count < sums.size() && cell_of(sums[count]) == cell) ++count;
  return std::exchange(sums, sums.subspan(count)).first(count);
}

/// Leaves each plane far from its limit.
void deal_out(const InputGrid& grid, std::span<const StoredSum> parts, std::vector<double>& planes) {
  planes.assign(grid.planes(), 0);
  for (const StoredSum& part : parts) grid.add(part.value, planes.data(), 1);
  grid.sums().normalise(planes.data(), 1);
}

/// Gives all planes the sign that their sum has.
void borrow(const InputGrid& grid, bool inhibitory, std::span<double> planes) {
  const double sign = inhibitory ? -1 : 1;
  for (std::size_t plane = planes.size() - 1; plane > 0; --plane) {
    if (sign * planes[plane] >= 0) continue;
    const double quantum = grid.quanta()[plane - 1];
    const double borrowed = sign * std::ceil(std::abs(planes[plane]) / quantum) * quantum;
    planes[plane] += borrowed;
    planes[plane - 1] -= borrowed;
  }
}

/// A checksum goes by the totals, which are the same on any planes. Their signs follow from their cells.
std::uint64_t size_bits(double total) { return std::bit_cast<std::uint64_t>(total) << 1; }
std::uint64_t factor_of(std::uint64_t cell) { return mix(cell) | 1; }
std::uint32_t checksum_from(Digest terms) { return static_cast<std::uint32_t>(mix(terms)); }

std::uint32_t checksum_of(const InputGrid& grid, std::span<const StoredSum> sums) {
  Digest terms = 0;
  std::vector<double> planes;
  while (!sums.empty()) {
    const std::uint64_t cell = first_cell(sums);
    const std::span<const StoredSum> parts = take_cell(cell, sums);
    if (parts.size() > 1) {
      deal_out(grid, parts, planes);
      grid.sums().add_up(planes.data(), 1, 1);
    }
    terms += size_bits(parts.size() > 1 ? planes.front() : parts.front().value) * factor_of(cell);
  }
  return checksum_from(terms);
}

/// Goes through a tile's sums as they lie in memory, since few of them differ.
class TileWriter {
 public:
  TileWriter(const InputGrid& grid, std::span<Bytes> neurons)
      : grid_(grid),
        neurons_(neurons),
        last_cells_(neurons.size()),
        terms_(neurons.size()),
        zeros_(neurons.size()) {
    for (Bytes& bytes : neurons) bytes.clear();
  }

  /// A block is null if it has no sums.
  void add_step(Step arrival, Step ahead, SumBlock* actual, SumBlock* expected) {
    const std::size_t planes = actual != nullptr ? actual->settle(arrival) : 0;
    const std::size_t expected_planes = expected != nullptr ? expected->settle(arrival) : 0;
    for (const bool inhibitory : {false, true}) {
      const std::uint64_t cell = cell_of({ahead, inhibitory});
      totals_.clear();
      for (std::size_t plane = 0; plane < std::max(planes, expected_planes); ++plane) {
        const double* sums = plane < planes ? actual->sums_of(arrival, inhibitory, plane) : zeros_.data();
        add_row(cell, sums,
                plane < expected_planes ? expected->sums_of(arrival, inhibitory, plane) : zeros_.data());
        totals_.insert(totals_.end(), sums, sums + neurons_.size());
      }
      if (planes > 0) add_to_checksums(cell, planes);
    }
  }

  bool finish() {
    for (std::size_t nth = 0; nth < neurons_.size(); ++nth) {
      ByteWriter out(neurons_[nth]);
      out.varint(0);
      out.put(checksum_from(terms_[nth]));
    }
    return largest_ < size_bits(grid_.plain().limit() / 2);  // and so exact on every grid of the model
  }

 private:
  void add_row(std::uint64_t cell, const double* actual, const double* expected) {
    std::uint64_t largest = largest_;
    for (std::size_t nth = 0, size = neurons_.size(); nth < size; ++nth) {
      largest = std::max(largest, size_bits(actual[nth]));
      if (actual[nth] == expected[nth]) [[likely]]
        continue;
      largest = std::max(largest, size_bits(expected[nth]));
      const double part = actual[nth] - expected[nth];
      const bool is_float = std::abs(part) <= FLT_MAX && static_cast<float>(part) == part;
      ByteWriter out(neurons_[nth]);
      out.varint((cell - std::exchange(last_cells_[nth], cell) + 1) << 1 | (is_float ? 0 : 1));
      is_float ? out.put(static_cast<float>(part)) : out.put(part);
    }
    largest_ = largest;
  }

  void add_to_checksums(std::uint64_t cell, std::size_t planes) {
    const std::size_t size = neurons_.size();
    if (planes > 1) totals_.resize(grid_.planes() * size);
    grid_.sums().add_up(totals_.data(), size, size, planes);
    const std::uint64_t factor = factor_of(cell);
    for (std::size_t nth = 0; nth < size; ++nth) terms_[nth] += size_bits(totals_[nth]) * factor;
  }

  const InputGrid& grid_;
  std::span<Bytes> neurons_;
  std::vector<std::uint64_t> last_cells_;
  std::vector<Digest> terms_;
  std::vector<double> zeros_;
  std::vector<double> totals_;  // of one cell, plane by plane
  std::uint64_t largest_ = 0;   // of all size_bits()
};

/// Shows null if there are no sums.
void peek(PendingInput* input, Worker worker, std::uint32_t tile, Step step,
          const std::function<void(SumBlock*)>& visit) {
  bool is_shown = false;
  if (input != nullptr) {
    input->peek(worker, tile, step, [&](SumBlock& block) {
      is_shown = true;
      visit(&block);
    });
  }
  if (!is_shown) visit(nullptr);
}

class PartReader {
 public:
  PartReader(ByteReader& in, Step max_delay, double limit) : in_(in), max_delay_(max_delay), limit_(limit) {
    next();
  }

  /// no_cell after the last part.
  std::uint64_t cell() const { return cell_; }
  double take() {
    const double value = value_;
    next();
    return value;
  }

 private:
  void next() {
    const std::uint64_t key = in_.varint();
    cell_ = key == 0 ? no_cell : cell_ + (key >> 1) - 1;
    if (key == 0) return;
    value_ = key % 2 == 1 ? in_.get<double>() : in_.get<float>();
    if (key == 1 || cell_ >> 1 == 0 || cell_ >> 1 > max_delay_ || !(std::abs(value_) < limit_))
      throw FormatError("a neuron's pending input does not fit the model");
  }

  ByteReader& in_;
  Step max_delay_;
  double limit_;
  std::uint64_t cell_ = 0;
  double value_ = 0;
};

}  // namespace

bool write_differences(PendingInput& actual, PendingInput* expected, Worker worker, std::uint32_t tile,
                       std::span<Bytes> neurons) {
  queue_kept_rows(actual, worker, tile);
  const Step now = actual.now(worker);
  TileWriter writer(actual.grid(), neurons);
  actual.for_pending_windows(worker, [&](Interval steps) {
    peek(&actual, worker, tile, steps.first, [&](SumBlock* sums) {
      peek(expected, worker, tile, steps.first, [&](SumBlock* expected_sums) {
        for (Step step = steps.first; step <= steps.last; ++step)
          writer.add_step(step, step - now, sums, expected_sums);
      });
    });
  });
  return writer.finish();
}

void read_differences(const InputGrid& grid, Step max_delay, const SumList& expected, ByteReader& in,
                      SumList& actual) {
  actual.clear();
  PartReader differences(in, max_delay, grid.plain().limit());
  std::vector<double> planes;
  for (std::span<const StoredSum> rest = expected; !rest.empty() || differences.cell() != no_cell;) {
    const std::uint64_t cell = std::min(first_cell(rest), differences.cell());
    const std::span<const StoredSum> parts = take_cell(cell, rest);
    if (cell != differences.cell()) {
      actual.insert(actual.end(), parts.begin(), parts.end());
      continue;
    }
    deal_out(grid, parts, planes);
    while (differences.cell() == cell) grid.add(differences.take(), planes.data(), 1);
    const bool inhibitory = cell % 2 == 1;
    borrow(grid, inhibitory, planes);
    for (std::size_t plane = 0; plane < planes.size(); ++plane) {
      if (planes[plane] != 0)
        actual.push_back({static_cast<Step>(cell >> 1), inhibitory, plane, planes[plane]});
    }
  }
  if (in.get<std::uint32_t>() != checksum_of(grid, actual))
    throw FormatError("a neuron's pending input does not follow from the spikes and the weights");
}

}  // namespace spikemux::sim
