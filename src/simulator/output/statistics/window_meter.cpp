#include "simulator/output/statistics/window_meter.hpp"

#include <atomic>
#include <utility>

#include "simulator/model/weight_choice.hpp"

namespace spikemux::sim {
namespace {

/// A stretch has so many, which is 270,000 spikes at 10 Hz and the usual step.
constexpr std::uint64_t neuron_steps_of_stretch = 1 << 28;
/// Neighbouring trains go to one worker, so that no two write to one cache line.
constexpr std::uint32_t trains_side_by_side = 256;
constexpr std::size_t prefetch_distance = 16;

/// Takes those up to `last` from the front.
std::span<const Spike> take_until(std::span<const Spike>& spikes, Step last) {
  const std::size_t size = std::ranges::upper_bound(spikes, last, {}, &Spike::step) - spikes.begin();
  return std::exchange(spikes, spikes.subspan(size)).first(size);
}

double ratio(double sum, double count) { return count > 0 ? sum / count : std::nan(""); }

}  // namespace

WindowMeter::WindowMeter(const Selection& selection, Workers& workers)
    : selection_(selection),
      workers_(workers),
      totals_(selection.populations().size()),
      results_(totals_.size()),
      recorded_(totals_.size()),
      stretches_(workers.size()) {
  std::uint32_t trains = 0;
  for (const Population& population : selection.populations())
    first_trains_.push_back(std::exchange(trains, trains + population.recorded));
  trains_.resize(trains);
}

std::span<const PopulationStatistics> WindowMeter::measure(BinnedWindow window) {
  window_ = window;
  std::ranges::fill(recorded_, UINT32_MAX);
  for (const Recording& recording : selection_.recordings()) {
    if (recording.until < window.steps.first) continue;
    for (std::size_t i = 0; i < results_.size(); ++i)
      recorded_[i] = std::min(
          {recorded_[i], selection_.recorded_in(recording)[i], selection_.populations()[i].recorded});
    if (recording.until >= window.steps.last) break;
  }

  const std::uint64_t stretch_steps = neuron_steps_of_stretch / (trains_.size() + 1) + 1;
  for (std::uint64_t next = window.steps.first; next <= window.steps.last;) {
    std::size_t used = 0;
    for (; used < stretches_.size() && next <= window.steps.last; next += stretch_steps)
      stretches_[used++].steps = {static_cast<Step>(next), static_cast<Step>(std::min<std::uint64_t>(
                                                               next + stretch_steps - 1, window.steps.last))};
    workers_.run([&](Worker worker) {
      if (worker < used) read(stretches_[worker]);
    });
    workers_.run([&](Worker worker) {
      for (std::size_t i = 0; i < used; ++i) add_to_trains(stretches_[i].by_worker[worker]);
    });
    for (std::size_t i = 0; i < used; ++i) add_to_totals(stretches_[i]);
  }

  std::atomic<std::size_t> claimed = 0;
  workers_.run([&](Worker) {
    for (std::size_t population = claimed++; population < results_.size(); population = claimed++)
      sum_up(population);
  });
  return results_;
}

void WindowMeter::read(Stretch& stretch) const {
  stretch.by_population.assign(results_.size(), {});
  stretch.by_worker.resize(workers_.size());
  for (std::vector<Spike>& spikes : stretch.by_worker) spikes.clear();
  if (!stretch.reader) stretch.reader = selection_.open_record(workers_.size() > 1 ? 1 : 0);
  stretch.reader->skip_to(stretch.steps.first);
  do {
    take_until(stretch.unread, stretch.steps.first - 1);
    sort_in(take_until(stretch.unread, stretch.steps.last), stretch);
    if (!stretch.unread.empty()) return;
    stretch.unread = stretch.reader->next();
  } while (!stretch.unread.empty());
}

/// In the workers' lists, a spike's source is the number of its train.
void WindowMeter::sort_in(std::span<const Spike> spikes, Stretch& stretch) const {
  const std::span<const Population> populations = selection_.populations();
  const std::uint32_t first_bin = window_.bin_of(stretch.steps.first);
  const std::uint32_t last_bin = window_.bin_of(stretch.steps.last);
  const Worker workers = workers_.size();
  for (auto spike = spikes.begin(); spike != spikes.end();) {
    const auto first = spike;
    const std::size_t population =
        find_population(populations, std::max(first->source, populations[0].neurons.first));
    const NeuronRange counted{populations[population].neurons.first, recorded_[population]};
    std::uint64_t count = 0;
    for (; spike != spikes.end() && spike->step == first->step && counted.contains(spike->source); ++spike) {
      if (!is_chosen(selection_.listed(), spike->source)) continue;
      ++count;
      const std::uint32_t train = first_trains_[population] + (spike->source - counted.first);
      stretch.by_worker[train / trains_side_by_side % workers].push_back({spike->step, train});
    }
    if (spike == first) ++spike;
    if (count == 0) continue;
    const std::uint32_t bin = window_.bin_of(first->step);
    StretchCounts& counts = stretch.by_population[population];
    if (bin == first_bin) {
      counts.in_first_bin += count;
    } else if (bin == last_bin) {
      counts.in_last_bin += count;
    } else {
      counts.between.add(bin, count);
    }
  }
}

void WindowMeter::add_to_trains(std::span<const Spike> spikes) {
  const std::uint32_t bins = window_.bins();
  for (std::size_t i = 0; i < spikes.size(); ++i) {
    const TrainSums& ahead = trains_[spikes[std::min(i + prefetch_distance, spikes.size() - 1)].source];
    __builtin_prefetch(&ahead.bins);
    __builtin_prefetch(&ahead.intervals);
    TrainSums& train = trains_[spikes[i].source];
    train.intervals.add(spikes[i].step);
    if (const std::uint32_t bin = window_.bin_of(spikes[i].step); bin < bins) train.bins.add(bin, 1);
  }
}

void WindowMeter::add_to_totals(const Stretch& stretch) {
  const std::uint32_t first_bin = window_.bin_of(stretch.steps.first);
  const std::uint32_t last_bin = window_.bin_of(stretch.steps.last);
  for (std::size_t i = 0; i < totals_.size(); ++i) {
    const StretchCounts& counts = stretch.by_population[i];
    if (first_bin < window_.bins()) totals_[i].add(first_bin, counts.in_first_bin);
    totals_[i].add(counts.between);
    if (last_bin < window_.bins()) totals_[i].add(last_bin, counts.in_last_bin);
  }
}

// The variance of a sum is that of its terms plus the covariances of all pairs, so no pair is looked at.
void WindowMeter::sum_up(std::size_t population) {
  PopulationStatistics result{.neurons = selection_.chosen_among(population, recorded_[population])};
  double with_cv = 0;
  double variances = 0;
  double deviations = 0;
  double products = 0;  // of two different neurons' deviations, in either order
  for (TrainSums& each : std::span(trains_).subspan(first_trains_[population], recorded_[population])) {
    if (each.intervals.spikes() == 0) continue;
    const TrainSums train = std::exchange(each, {});
    result.spikes += train.intervals.spikes();
    if (train.intervals.has_cv()) {
      result.cv += train.intervals.cv();
      ++with_cv;
    }
    const double variance = train.bins.spread(window_.bins());
    variances += variance;
    products += 2 * deviations * std::sqrt(variance);
    deviations += std::sqrt(variance);
  }
  result.cv = ratio(result.cv, with_cv);
  result.correlation =
      ratio(std::exchange(totals_[population], {}).spread(window_.bins()) - variances, products);
  results_[population] = result;
}

}  // namespace spikemux::sim
