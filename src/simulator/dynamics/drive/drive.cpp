#include "simulator/dynamics/drive/drive.hpp"

#include <algorithm>
#include <tuple>
#include <utility>

#include "simulator/dynamics/drive/stimulus_draws.hpp"
#include "simulator/numerics/columns.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/dynamics/drive/drive.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

/// sums += counts * weights, for `size` neurons in each row of a block. Later sums get + 0.
void add_weighted(const std::uint32_t* counts, std::size_t count_stride, SubgroupValues::View weights,
                  std::size_t size, double* HWY_RESTRICT sums, std::size_t sum_stride) {
  const hn::CappedTag<double, max_doubles> d;
  const hn::Rebind<std::int32_t, decltype(d)> ints;
  for (std::size_t i = 0; i < size; i += hn::Lanes(d)) {
    const auto weight =
        hn::IfThenElseZero(hn::FirstN(d, std::min(size - i, max_doubles)), hn::Load(d, weights.at(i)));
    for (Step row = 0; row < block_steps; ++row) {
      const auto count =
          hn::Load(ints, reinterpret_cast<const std::int32_t*>(counts + row * count_stride + i));
      double* sum = sums + row * sum_stride + i;
      hn::StoreU(hn::LoadU(d, sum) + hn::PromoteTo(d, count) * weight, d, sum);
    }
  }
}

/// sums += factor * weights, for `size` neurons. Later sums get + 0.
void add_scaled(double factor, SubgroupValues::View weights, std::size_t size, double* HWY_RESTRICT sums) {
  const hn::CappedTag<double, max_doubles> d;
  for (std::size_t i = 0; i < size; i += hn::Lanes(d)) {
    const auto term = hn::Set(d, factor) * hn::Load(d, weights.at(i));
    hn::StoreU(
        hn::LoadU(d, sums + i) + hn::IfThenElseZero(hn::FirstN(d, std::min(size - i, max_doubles)), term), d,
        sums + i);
  }
}

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {
namespace {

HWY_EXPORT(add_weighted);
HWY_EXPORT(add_scaled);

constexpr std::int64_t never = std::int64_t{max_step} + 1;
/// A scattered target costs about as much as so many neurons side by side.
constexpr std::size_t cost_of_scattering = 4;

/// Empty if no weight has the sign.
SubgroupValues with_sign(std::span<const double> weights, double sign) {
  const auto has_sign = [&](double weight) { return weight * sign > 0; };
  if (std::ranges::none_of(weights, has_sign)) return {};
  std::array<double, max_subgroup_size> kept;
  std::ranges::replace_copy_if(weights, kept.begin(), std::not_fn(has_sign), 0.0);
  return SubgroupValues({kept.data(), weights.size()});
}

std::span<const Step> between(std::span<const Step> steps, std::int64_t first, std::int64_t last) {
  const auto begin = std::lower_bound(steps.begin(), steps.end(), first);
  return {begin, std::upper_bound(begin, steps.end(), last)};
}

}  // namespace

/// How many spikes of one feed arrive, with a row for each step of a block.
struct Drive::Counts {
  static constexpr std::size_t stride = max_subgroup_size;
  alignas(64) std::array<std::uint32_t, block_steps * stride> cells;

  std::uint32_t& at(std::size_t row, std::size_t neuron) { return cells[row * stride + neuron]; }
};

Drive::Drive(const Model& model, PoissonTables& tables, std::span<const SourceId> neurons,
             std::span<const std::uint32_t> stimuli, Port port)
    : stride_(padded(neurons.size()) + max_doubles),
      currents_(model, neurons.size()),
      size_(neurons.size()),
      neurons_(neurons.begin(), neurons.end()) {
  feeds_.reserve(stimuli.size());
  for (const std::uint32_t index : stimuli) {
    if (port_of(model.stimuli[index].receptor) == port) add_feed(model, tables, index);
  }
  single_out_background(neurons.size(), model.interval_steps);
  for (Feed& feed : feeds_) {
    scatter_if_sparse(feed);
    if (feed.is_scattered) feed.twins_delays = {model, *feed.stimulus, {&neurons_[feed.first], feed.size}};
  }
  scattered_.shrink_to_fit();
  feeds_.shrink_to_fit();
  wakes_.resize(feeds_.size());
  neurons_.resize(neurons_.size() + max_lanes);
  neurons_.shrink_to_fit();
}

void Drive::add_feed(const Model& model, PoissonTables& tables, std::uint32_t index) {
  const Stimulus& stimulus = model.stimuli[index];
  const NeuronRange range = stimulus.targets.range;
  const std::span<const SourceId> targets =
      between(neurons_, range.first, std::int64_t{range.first} + range.size - 1);
  if (targets.empty()) return;
  Feed feed{static_cast<std::uint32_t>(targets.data() - neurons_.data()),
            static_cast<std::uint32_t>(targets.size())};
  feed.stimulus = &stimulus;
  feed.twins_delays = {model, stimulus, targets};

  StimulusSynapses synapses(model, stimulus, targets);
  if (std::ranges::all_of(synapses.weights, [](double weight) { return weight == 0; })) return;

  std::visit(Cases{[&](const ListedSpikes& spikes) {
                     feed.spikes = spikes.steps;
                     feed.factors = spikes.factors;
                     add_spikes(std::move(feed), std::move(synapses));
                   },
                   [&](const PoissonSpikes& spikes) {
                     if (spikes.rate_hz.empty()) return;
                     feed.poisson = &tables.try_emplace(index, model, stimulus).first->second;
                     add_spikes(std::move(feed), std::move(synapses));
                   },
                   [&](const ModulatedSpikes& spikes) {
                     if (spikes.rate_hz.empty()) return;
                     feed.modulated = std::make_unique<ModulatedCounts>(model, stimulus);
                     add_spikes(std::move(feed), std::move(synapses));
                   },
                   [&](const Current& /*current*/) {
                     currents_.add(stimulus, targets, feed.first, std::move(synapses));
                   }},
             stimulus.signal);
}

void Drive::add_spikes(Feed feed, StimulusSynapses synapses) {
  feed.min_delay = synapses.min_delay;
  feed.max_delay = synapses.max_delay;
  if (feed.min_delay != feed.max_delay) feed.delays = std::move(synapses.delays);
  const std::vector<double>& weights = synapses.weights;
  feed.weights = {with_sign(weights, 1), with_sign(weights, -1)};
  for (std::size_t sign = 0; sign < 2; ++sign) {
    if ((!feed.weights[sign].empty() || !feed.factors.empty()) && sums_[sign].size() == 0)
      sums_[sign] = LargeArray<double>(block_steps * stride_);
  }
  if (!feed.is_drawn() && !feed.delays.empty()) {
    feed.by_delay.reserve(feed.size);
    for (std::uint32_t i = 0; i < feed.size; ++i) {
      if (weights[i] != 0) feed.by_delay.push_back({feed.delays[i], feed.first + i, weights[i]});
    }
    std::ranges::sort(feed.by_delay, {}, &Target::delay);
    feed.delays = std::vector<Step>();
    feed.weights = {};
  }
  feeds_.push_back(std::move(feed));
}

void Drive::single_out_background(std::size_t neurons, Step interval_steps) {
  const auto excites = [](const Feed& feed) {
    return !feed.weights[0].empty() || !feed.by_delay.empty() || !feed.factors.empty();
  };
  if (std::ranges::count_if(feeds_, excites) != 1) return;
  const auto feed = std::ranges::find_if(feeds_, excites);
  const bool fits_bytes = feed->modulated ? feed->modulated->fits_bytes()
                                          : feed->poisson != nullptr && feed->poisson->fits_bytes();
  if (!fits_bytes || feed->size != neurons || !feed->weights[1].empty()) return;
  background_ = std::move(*feed);
  feeds_.erase(feed);
  sums_[0] = {};
  background_counts_ = CountRows(stride_, background_blocks(interval_steps));
}

void Drive::scatter_if_sparse(Feed& feed) {
  if (!feed.is_drawn() || feed.size < cost_of_scattering) return;
  std::vector<Target> targets;
  for (std::uint32_t i = 0; i < feed.size; ++i) {
    double weight = 0;
    for (const SubgroupValues& of_sign : feed.weights) weight += of_sign.empty() ? 0 : *of_sign.view().at(i);
    if (weight == 0) continue;
    targets.push_back({feed.delays.empty() ? feed.min_delay : feed.delays[i], feed.first + i, weight});
    if (targets.size() * cost_of_scattering > feed.size) return;
  }
  feed.is_scattered = true;
  feed.first = static_cast<std::uint32_t>(neurons_.size());
  feed.size = static_cast<std::uint32_t>(targets.size());
  feed.weights = {};
  if (!feed.delays.empty()) {
    feed.delays = std::vector<Step>(feed.size);
    std::ranges::transform(targets, feed.delays.begin(), &Target::delay);
  }
  for (const Target& target : targets) {
    neurons_.push_back(neurons_[target.neuron]);
    scattered_.push_back(target);
  }
}

Drive::Rows Drive::rows(Interval steps, Scratch* scratch) {
  const std::uint32_t block = steps.first / block_steps;
  Step last = steps.first + std::min(steps.last - steps.first, most_steps - 1);
  const auto end_before = [&](std::uint64_t end_block) {
    last = std::min<std::uint64_t>(last, end_block * block_steps - 1);
  };
  const Currents::Row current = currents_.at(steps.first);
  last = std::min<std::int64_t>(last, current.last);
  Rows rows{.stride = stride_, .current = current.values};
  if (!feeds_.empty()) {
    prepare_sums(steps.first);
    end_before(active_ ? block + 1 : wake_);
    const std::size_t row = steps.first % block_steps * stride_;
    if (active_ && sums_[0].size() > 0) rows.excitatory = &sums_[0][row];
    if (active_ && sums_[1].size() > 0) rows.inhibitory = &sums_[1][row];
  }
  if (background_ &&
      (background_counts_.holds({steps.first, last}) || next_arrival(*background_, steps.first) <= last)) {
    end_before(block + background_counts_.capacity());
    rows.counts = background_rows({steps.first, last}, scratch);
    rows.weights = background_->weights[0].view();
  }
  rows.steps = last - steps.first + 1;
  return rows;
}

const std::uint8_t* Drive::background_rows(Interval steps, Scratch* scratch) {
  const std::uint32_t first = steps.first / block_steps, last = steps.last / block_steps;
  if (scratch != nullptr && first < last && !background_counts_.holds(steps)) {
    return background_counts_.pass_through(
        steps, scratch->data(),
        [&](std::uint32_t block, std::uint8_t* rows) { count_poisson(*background_, block, rows, stride_); });
  }
  while (draw_background(first, last)) {
  }
  return background_counts_.row(steps.first);
}

void Drive::prefetch_for(Interval steps) {
  if (!background_) return;
  prefetch(background_->weights[0].view().values);
  background_counts_.prefetch_for(steps);
  if (!background_counts_.holds(steps)) prefetch_range(neurons_.data(), background_->size * sizeof(SourceId));
}

bool Drive::draw_ahead(Step step) {
  if (prepare_sums(step)) return true;
  const std::uint32_t block = step / block_steps;
  const std::uint32_t last_block = block + background_counts_.capacity() - 1;
  return background_ && next_arrival(*background_, step) / block_steps <= last_block &&
         draw_background(block, last_block);
}

bool Drive::draw_background(std::uint32_t first_block, std::uint32_t last_block) {
  return background_counts_.add_missing(
      first_block, last_block,
      [&](std::uint32_t block, std::uint8_t* rows) { count_poisson(*background_, block, rows, stride_); });
}

/// Nothing arrives from `step` on before the step returned.
std::int64_t Drive::next_arrival(const Feed& feed, std::int64_t step) {
  const std::int64_t earliest_sent = step - feed.max_delay;
  if (feed.is_drawn()) {
    const std::span<const Stretch> rest =
        from_step(feed.modulated ? feed.modulated->rates() : feed.poisson->rates(), earliest_sent);
    return rest.empty() ? never : rest.front().first + feed.min_delay;
  }
  const auto next = std::lower_bound(feed.spikes.begin(), feed.spikes.end(), earliest_sent);
  return next == feed.spikes.end() ? never : std::int64_t{*next} + feed.min_delay;
}

template <class Count>
void Drive::count_poisson(const Feed& feed, std::uint32_t block, Count* counts, std::size_t stride) const {
  if (feed.modulated) {
    const std::span<const Step> delays =
        feed.delays.empty() ? std::span(&feed.min_delay, 1) : std::span(feed.delays);
    return feed.modulated->draw({&neurons_[feed.first], feed.size}, delays, block, counts, stride,
                                feed.twins_delays);
  }
  if (!feed.twins_delays.empty()) return count_twin(feed, block, counts, stride);
  const std::int64_t first_step = std::int64_t{block} * block_steps;
  const Stretch* rate = stretch_at(feed.poisson->rates(), first_step - feed.max_delay);
  if (rate == nullptr || rate->last < first_step + block_steps - 1 - feed.min_delay)
    return count_changing(feed, block, counts, stride);
  feed.poisson->counts_at(rate->value).draw({&neurons_[feed.first], feed.size}, block, counts, stride);
}

/// Its steps lie across the train's blocks, and with delays of their own each neuron's lie elsewhere.
template <class Count>
[[gnu::noinline]] void Drive::count_twin(const Feed& feed, std::uint32_t block, Count* counts,
                                         std::size_t stride) const {
  const std::size_t together = feed.delays.empty() && !feed.twins_delays.differ() ? feed.size : 1;
  for (Step row = 0; row < block_steps; ++row) std::fill_n(counts + row * stride, padded(feed.size), 0);
  Counts drawn;
  for (std::size_t first = 0; first < feed.size; first += together) {
    const Step delay = feed.delays.empty() ? feed.min_delay : feed.delays[first];
    const Stretch* drawn_rate = nullptr;
    for (Step row = 0; row < block_steps; ++row) {
      const std::int64_t step = std::int64_t{block} * block_steps + row;
      const Stretch* rate = stretch_at(feed.poisson->rates(), step - delay);
      if (rate == nullptr) continue;
      const auto counted = static_cast<Step>(counted_step(step, delay, feed.twins_delays[first]));
      if (std::exchange(drawn_rate, rate) != rate || counted % block_steps == 0) {
        feed.poisson->counts_at(rate->value)
            .draw({&neurons_[feed.first + first], together}, counted / block_steps, drawn.cells.data(),
                  Counts::stride);
      }
      std::copy_n(&drawn.at(counted % block_steps, 0), together, counts + row * stride + first);
    }
  }
}

/// For a block whose spikes were not all sent at one rate. It is drawn for each of them.
template <class Count>
void Drive::count_changing(const Feed& feed, std::uint32_t block, Count* counts, std::size_t stride) const {
  const std::int64_t first_step = std::int64_t{block} * block_steps;
  for (Step row = 0; row < block_steps; ++row) std::fill_n(counts + row * stride, padded(feed.size), 0);
  Counts drawn;
  for (const Stretch& rate : from_step(feed.poisson->rates(), first_step - feed.max_delay)) {
    if (rate.first > first_step + block_steps - 1 - feed.min_delay) break;
    feed.poisson->counts_at(rate.value)
        .draw({&neurons_[feed.first], feed.size}, block, drawn.cells.data(), Counts::stride);
    for (Step row = 0; row < block_steps; ++row) {
      const auto holds = [&](Step delay) {
        return rate.first <= first_step + row - delay && first_step + row - delay <= rate.last;
      };
      if (feed.delays.empty() && holds(feed.min_delay))
        std::copy_n(&drawn.at(row, 0), feed.size, counts + row * stride);
      for (std::size_t i = 0; i < feed.delays.size(); ++i) {
        if (holds(feed.delays[i])) counts[row * stride + i] = drawn.at(row, i);
      }
    }
  }
}

void Drive::count_listed(const Feed& feed, std::int64_t first_step, Counts& counts) {
  for (Step row = 0; row < block_steps; ++row) {
    const std::int64_t sent = first_step + row - feed.min_delay;
    std::fill_n(&counts.at(row, 0), feed.size, between(feed.spikes, sent, sent).size());
  }
}

/// Visits only the targets that a spike reaches within the block.
void Drive::add_by_delay(const Feed& feed, std::int64_t first_step) {
  auto near =
      between(feed.spikes, first_step - feed.max_delay, first_step + block_steps - 1 - feed.min_delay);
  const std::array sums = {sums_[0].data(), sums_[1].data()};
  while (!near.empty()) {
    const std::size_t count = feed.factors.empty() ? between(near, near.front(), near.front()).size() : 1;
    const double factor =
        feed.factors.empty() ? static_cast<double>(count) : feed.factors[near.data() - feed.spikes.data()];
    const std::int64_t shortest = first_step - near.front();
    auto target = std::ranges::lower_bound(feed.by_delay, shortest, {},
                                           [](const Target& each) { return std::int64_t{each.delay}; });
    for (; target != feed.by_delay.end() && target->delay < shortest + block_steps; ++target) {
      const double weight = factor * target->weight;
      sums[weight < 0 ? 1 : 0][(target->delay - shortest) * stride_ + target->neuron] += weight;
    }
    near = near.subspan(count);
  }
}

/// A negative factor sends a weight to the sum of the other sign.
void Drive::add_with_factors(const Feed& feed, std::int64_t first_step) {
  const std::int64_t first_sent = first_step - feed.min_delay;
  const auto add = HWY_DYNAMIC_DISPATCH(add_scaled);
  for (const Step& sent : between(feed.spikes, first_sent, first_sent + block_steps - 1)) {
    const double factor = feed.factors[&sent - feed.spikes.data()];
    for (std::size_t sign = 0; sign < 2; ++sign) {
      if (feed.weights[sign].empty()) continue;
      add(factor, feed.weights[sign].view(), feed.size,
          &sums_[factor < 0 ? 1 - sign : sign][(sent - first_sent) * stride_ + feed.first]);
    }
  }
}

void Drive::add_scattered(const Feed& feed, Counts& counts) {
  for (std::uint32_t i = 0; i < feed.size; ++i) {
    const Target target = scattered_[feed.first - size_ + i];
    double* sums = &sums_[target.weight < 0 ? 1 : 0][target.neuron];
    for (Step row = 0; row < block_steps; ++row) sums[row * stride_] += counts.at(row, i) * target.weight;
  }
}

void Drive::add_arrivals(const Feed& feed, std::int64_t first_step) {
  if (!std::exchange(active_, true)) {
    for (LargeArray<double>& sums : sums_) std::fill(sums.begin(), sums.end(), 0);
  }
  if (!feed.by_delay.empty()) return add_by_delay(feed, first_step);
  if (!feed.factors.empty()) return add_with_factors(feed, first_step);
  Counts counts;
  if (feed.is_drawn()) {
    count_poisson(feed, block_, counts.cells.data(), Counts::stride);
  } else {
    count_listed(feed, first_step, counts);
  }
  if (feed.is_scattered) return add_scattered(feed, counts);
  const auto add = HWY_DYNAMIC_DISPATCH(add_weighted);
  for (std::size_t sign = 0; sign < 2; ++sign) {
    if (feed.weights[sign].empty()) continue;
    add(counts.cells.data(), Counts::stride, feed.weights[sign].view(), feed.size, &sums_[sign][feed.first],
        stride_);
  }
}

bool Drive::fill(std::uint32_t block) {
  if (block < block_) {  // the first, or after going back to a checkpoint
    std::fill(wakes_.begin(), wakes_.end(), 0);
    wake_ = 0;
  }
  block_ = block;
  active_ = false;
  if (block < wake_) return false;

  const std::int64_t first_step = std::int64_t{block} * block_steps;
  wake_ = no_block;
  for (std::size_t i = 0; i < feeds_.size(); ++i) {
    if (wakes_[i] <= block) wakes_[i] = next_arrival(feeds_[i], first_step) / block_steps;
    if (wakes_[i] <= block) add_arrivals(feeds_[i], first_step);
    wake_ = std::min(wake_, wakes_[i]);
  }
  return active_;
}

std::size_t Drive::bytes() const {
  std::size_t bytes = sums_[0].bytes() + sums_[1].bytes() + neurons_.capacity() * sizeof(SourceId) +
                      scattered_.size() * sizeof(Target);
  const auto bytes_of = [](const Feed& feed) {
    return sizeof feed + sizeof wake_ + feed.delays.size() * sizeof(Step) +
           feed.by_delay.size() * sizeof(Target) + feed.weights[0].bytes() + feed.weights[1].bytes();
  };
  for (const Feed& feed : feeds_) bytes += bytes_of(feed);
  return bytes + currents_.bytes() + background_counts_.bytes() + (background_ ? bytes_of(*background_) : 0);
}

double Drive::predict_bytes(const Model& model, double share) {
  const auto varies = [](const Distribution& value) { return value.kind != Distribution::Kind::constant; };
  double bytes = 0;
  std::map<std::tuple<SourceId, Receptor, bool>, double> sums;  // bytes, by targets, port and sign
  for (const Stimulus& stimulus : model.stimuli) {
    // A subgroup without a target keeps nothing.
    const double targets =
        share * static_cast<double>(std::min<std::size_t>(stimulus.targets.range.size,
                                                          stimulus.targets.size() * max_subgroup_size));
    bytes += (targets / max_subgroup_size + std::min(1.0, targets)) *
             (sizeof(Feed) + sizeof wake_ + max_doubles * sizeof(double));
    if (const auto* current = std::get_if<Current>(&stimulus.signal)) {
      bytes += targets * static_cast<double>(Currents::target_bytes(*current));
      continue;
    }
    const auto* listed = std::get_if<ListedSpikes>(&stimulus.signal);
    const bool poisson = listed == nullptr;
    const bool inhibits = stimulus.weight.mean * stimulus.weight.scale < 0;
    double& sum_bytes = sums[{stimulus.targets.range.first, stimulus.receptor, inhibits}];
    const bool background = sum_bytes == 0 && !inhibits && poisson;
    sum_bytes = targets * block_steps *
                (background ? background_blocks(model.interval_steps) : double{sizeof(double)});
    if (!poisson && !listed->factors.empty())
      sums[{stimulus.targets.range.first, stimulus.receptor, !inhibits}] = sum_bytes;
    const bool by_delay = varies(stimulus.delay_ms) && !poisson;
    if (varies(stimulus.weight) || by_delay) bytes += targets * sizeof(double);
    if (varies(stimulus.delay_ms)) bytes += targets * sizeof(Step) * (by_delay ? 2 : 1);
    const auto& twins = stimulus.earlier_twins;
    if (twins.size() > 1 || (twins.size() == 1 && varies(twins[0]->delay_ms)))
      bytes += targets * sizeof(Step);
  }
  double all_sums = 0;
  for (const auto& entry : sums) all_sums += entry.second;
  const double cells = share * static_cast<double>(2 * model.neurons() * ports_of(model) * block_steps);
  return bytes + std::min(all_sums, cells * sizeof(double));
}

}  // namespace spikemux::sim
#endif
