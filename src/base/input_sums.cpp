#include "spikemux/input_sums.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "base/sum_cells.hpp"
#include "base/wide_vectors.hpp"
#include "spikemux/errors.hpp"
#include "spikemux/prefetch.hpp"
#include "spikemux/sum_grid.hpp"

namespace spikemux {
namespace {

/// Down to here, every quantum is a normal double.
constexpr double smallest_bound = 1e-290;

/// A float that is not normal lacks some of its digits.
WeightBounds with_enough_digits(WeightBounds bounds) {
  bounds.doubles |= bounds.small < std::numeric_limits<float>::min();
  return bounds;
}

/// The exponent of the last digit that is kept.
int quantum_for(const WeightBounds& bounds) {
  const int digits =
      bounds.doubles ? std::numeric_limits<double>::digits : std::numeric_limits<float>::digits;
  return std::ilogb(bounds.small) + 1 - digits;
}

bool is_tiny(const WeightBounds& bounds) { return quantum_for(bounds) < SumGrid::finest_quantum; }

SumGrid grid_for(const WeightBounds& bounds) {
  if (!(bounds.small >= smallest_bound && bounds.small <= bounds.large && std::isfinite(bounds.large) &&
        bounds.indegree >= 0)) {
    throw UsageError(
        fmt::format("weights need bounds with {} <= small <= large and 0 <= indegree, not {}, {} and {}",
                    smallest_bound, bounds.small, bounds.large, bounds.indegree));
  }
  const double terms = std::max(SumGrid::large_weights, SumGrid::volleys * bounds.indegree);
  SumGrid grid(terms * bounds.large, terms, quantum_for(bounds));
  if (is_tiny(bounds)) grid.refine(quantum_for(bounds));
  return grid;
}

std::size_t cells_for(std::uint32_t neurons, Step longest_delay) {
  const double cells = 2 * (neurons + 64.0) * longest_delay;
  if (longest_delay == 0 || cells >= 0x1p32) {
    throw UsageError(fmt::format("{} neurons with delays of up to {} steps need no sums, or 2^32 or more",
                                 neurons, longest_delay));
  }
  return std::size_t{2} * padded_row(neurons) * longest_delay;
}

}  // namespace

/// Cells are [step % steps][excitatory, inhibitory][neuron]. A sum is its count, if the weights have a unit,
/// plus its planes. With a unit those hold only what spills, and take no memory until then.
class InputSums::Ring {
 public:
  Ring(std::uint32_t neurons, Step steps, const WeightBounds& bounds, Step now)
      : neurons_(neurons),
        steps_(steps),
        bounds_(bounds),
        now_(now),
        cells_(cells_for(neurons, steps)),
        sign_cells_(padded_row(neurons)),
        grid_(grid_for(bounds)),
        key_offset_(is_tiny(bounds) ? std::uint64_t{1} << 40 : 0),
        unit_(grid_.planes() > 1 || bounds.doubles
                  ? 0
                  : SumCells::unit_for(bounds.small, bounds.large, grid_.quanta().back())),
        counts_(unit_ > 0 ? cells_ : 0, unit_),
        planes_(grid_.planes() * cells_),
        uses_planes_(steps, unit_ == 0 ? 1 : 0) {}

  std::unique_ptr<Ring> empty_after(Step step) const {
    return std::make_unique<Ring>(neurons_, steps_, bounds_, step);
  }

  void add(const Batch& batch, std::size_t size) {
    refuse_if_void();
    is_void_ = true;
    locate(batch, size);
    is_void_ = false;
    if (unit_ > 0) {
      for (const auto [index, weight] : counts_.add(batch_cells_.data(), std::span(floats_).first(size))) {
        add_to_planes(batch_cells_[index], weight);
        uses_planes_[batch_cells_[index] / row_cells()] = 1;
      }
      return;
    }
    for (std::size_t i = 0; i < size; ++i) {
      for (std::size_t plane = 0; plane < grid_.planes(); ++plane)
        prefetch_to_write(&planes_[plane * cells_ + batch_cells_[i + SumCells::slack]]);
      add_to_planes(batch_cells_[i], bounds_.doubles ? batch.weights[i] : floats_[i]);
    }
  }

  void take(Interval steps, const std::function<void(std::span<const Arrived>)>& update) {
    if (steps.first != now_ + 1 || steps.last < steps.first || steps.steps() > steps_) {
      throw UsageError(
          fmt::format("after step {}, with delays of up to {} steps, steps {} to {} cannot be taken", now_,
                      steps_, steps.first, steps.last));
    }
    is_void_ = true;  // Adding up changes the cells.
    arrived_.clear();
    for (Step step = steps.first; step <= steps.last; ++step) arrived_.push_back(add_up(step));
    update(arrived_);
    for (Step step = steps.first; step <= steps.last; ++step) {
      if (unit_ > 0) counts_.zero(row_of(step), row_cells());
      if (uses_planes_[step % steps_] != 0) std::fill_n(&planes_[row_of(step)], row_cells(), 0);
      uses_planes_[step % steps_] = unit_ == 0 ? 1 : 0;
    }
    now_ = steps.last;
    has_advanced_ = true;
    is_void_ = false;
  }

  /// Each sum that is not 0 comes after a key, which counts steps, signs and planes from 1. Key 0 ends them.
  void save(std::uint32_t neuron, ByteWriter& out) const {
    check_neuron(neuron);
    for (std::uint64_t key = 1; key <= keys(); ++key) {
      const Place place = place_of(neuron, key);
      double sum = uses_planes_[place.step % steps_] != 0 ? planes_[place.plane * cells_ + place.cell] : 0;
      if (unit_ > 0) counts_.add_to({&sum, 1}, place.cell, place.is_inhibitory);
      if (sum == 0) continue;
      out.varint(key_offset_ + key);
      out.put(sum);
    }
    out.varint(0);
  }

  void load(std::uint32_t neuron, ByteReader& in) {
    refuse_if_void();
    if (has_advanced_) throw UsageError("restart_after() must come before pending input is loaded");
    check_neuron(neuron);
    while (const std::uint64_t stored = in.varint()) {
      if (stored <= key_offset_)
        throw FormatError("a neuron's pending input was saved without the last digits of weights this small");
      const std::uint64_t key = stored - key_offset_;
      if (key > keys()) throw FormatError("a neuron's pending input does not fit the longest delay");
      const Place place = place_of(neuron, key);
      grid_.add_part(place.plane, in.get<double>(), &planes_[place.plane * cells_ + place.cell], cells_);
      uses_planes_[place.step % steps_] = 1;
    }
  }

 private:
  struct Place {
    Step step;
    bool is_inhibitory;
    std::size_t plane;
    std::size_t cell;
  };

  std::uint32_t row_cells() const { return 2 * sign_cells_; }
  std::size_t row_of(Step step) const { return std::size_t{step % steps_} * row_cells(); }
  std::uint64_t keys() const { return 2 * grid_.planes() * steps_; }

  Place place_of(std::uint32_t neuron, std::uint64_t key) const {
    const std::uint64_t sum = (key - 1) / grid_.planes();
    const auto step = static_cast<Step>(now_ + 1 + sum / 2);
    return {step, sum % 2 == 1, (key - 1) % grid_.planes(), row_of(step) + sum % 2 * sign_cells_ + neuron};
  }

  void refuse_if_void() const {
    if (is_void_)
      throw UsageError("the sums are void during take(), and after an exception until restart_after()");
  }

  void check_neuron(std::uint32_t neuron) const {
    if (neuron >= neurons_)
      throw UsageError(fmt::format("there is no neuron {}: the sums are for {}", neuron, neurons_));
  }

  void add_to_planes(std::uint32_t cell, double weight) {
    grid_.add(grid_.round(weight), &planes_[cell], cells_);
  }

  /// Fills `batch_cells_` and `floats_`.
  void locate(const Batch& batch, std::size_t size) {
    const bool fits = with_wide_vectors([&batch, size, cells = batch_cells_.data(), floats = floats_.data(),
                                         next = now_ + 1, next_row = (now_ + 1) % steps_, steps = steps_,
                                         neurons = neurons_, sign_cells = sign_cells_] {
      std::uint32_t farthest = 0;
      std::uint32_t highest = 0;
      for (std::size_t i = 0; i < size; ++i) {
        const std::uint32_t ahead = batch.arrivals[i] - next;
        const std::uint32_t neuron = batch.neurons[i];
        const std::uint32_t row = std::min(next_row + ahead, next_row + ahead - steps);  // has not wrapped
        const auto weight = static_cast<float>(batch.weights[i]);
        cells[i] = (2 * row + (std::bit_cast<std::uint32_t>(weight) >> 31)) * sign_cells + neuron;
        floats[i] = weight;
        farthest = std::max(farthest, ahead);
        highest = std::max(highest, neuron);
      }
      return farthest < steps && highest < neurons;
    });
    for (std::size_t i = 0; !fits && i < size; ++i) {
      check_neuron(batch.neurons[i]);
      if (batch.arrivals[i] - (now_ + 1) < steps_) continue;
      throw UsageError(fmt::format("input cannot arrive at step {}: the sums are for steps {} to {}",
                                   batch.arrivals[i], now_ + 1, now_ + steps_));
    }
  }

  Arrived add_up(Step step) {
    Arrived arrived;
    arrived.sign_cells_ = sign_cells_;
    const std::size_t row = row_of(step);
    if (uses_planes_[step % steps_] == 0) {
      arrived.counts_ = counts_.counts() + row;
      arrived.unit_ = unit_;
      return arrived;
    }
    for (const bool inhibitory : {false, true}) {
      const std::size_t first = row + (inhibitory ? sign_cells_ : 0);
      const std::span totals(&planes_[first], neurons_);
      if (unit_ > 0) counts_.add_to(totals, first, inhibitory);
      grid_.add_up(totals.data(), totals.size(), cells_);
      const auto lost = std::ranges::find_if(
          totals, [limit = grid_.limit()](double sum) { return !(std::abs(sum) < limit); });
      if (lost == totals.end()) continue;
      throw Error(fmt::format(
          "at step {}, a worker's neuron {} got more input than can be summed exactly (up to {:.3g})", step,
          lost - totals.begin(), grid_.limit()));
    }
    arrived.totals_ = &planes_[row];
    return arrived;
  }

  std::uint32_t neurons_;
  Step steps_;
  WeightBounds bounds_;
  Step now_;  // the last step taken
  bool has_advanced_ = false;
  bool is_void_ = false;
  std::size_t cells_;
  std::uint32_t sign_cells_;
  SumGrid grid_;
  std::uint64_t key_offset_;  // keeps out the sums of 0.4.0, whose planes were too coarse for tiny weights
  double unit_;               // 0 if there are no counts
  SumCells counts_;
  LargeArray<double> planes_;
  std::vector<std::uint8_t> uses_planes_;  // by row
  std::vector<Arrived> arrived_;
  alignas(64) std::array<std::uint32_t, Batch::capacity + SumCells::slack> batch_cells_{};
  alignas(64) std::array<float, Batch::capacity> floats_{};
};

InputSums::InputSums(std::uint32_t neurons, Step longest_delay, const WeightBounds& bounds)
    : ring_(std::make_unique<Ring>(neurons, longest_delay, with_enough_digits(bounds), 0)) {}

InputSums::~InputSums() = default;
InputSums::InputSums(InputSums&&) noexcept = default;
InputSums& InputSums::operator=(InputSums&&) noexcept = default;

void InputSums::add_batch() { ring_->add(batch_, std::exchange(size_, 0)); }

void InputSums::take(Interval steps, const std::function<void(std::span<const Arrived>)>& update) {
  add_batch();
  ring_->take(steps, update);
}

void InputSums::save(std::uint32_t neuron, ByteWriter& out) {
  add_batch();
  ring_->save(neuron, out);
}

void InputSums::restart_after(Step step) {
  size_ = 0;
  ring_ = ring_->empty_after(step);
}

void InputSums::load(std::uint32_t neuron, ByteReader& in) { ring_->load(neuron, in); }

}  // namespace spikemux
