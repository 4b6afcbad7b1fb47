#include "simulator/space/partner_finder.hpp"

#include <numeric>
#include <utility>

#include "simulator/numerics/math.hpp"
#include "simulator/space/wrapped_mask.hpp"

namespace spikemux::sim {
namespace {

using Kernel = SearchTask::Kernel;
using Stretch = Surroundings::Stretch;

std::uint64_t neurons_in(std::span<const Stretch> stretches) {
  std::uint64_t neurons = 0;
  for (const Stretch& stretch : stretches) neurons += stretch.count;
  return neurons;
}

/// Advances `counter`.
void draw_next(Operation operation, const RandomKey& key, SourceId neuron, std::uint32_t& counter,
               std::size_t count, Column<double>& numbers) {
  Sites sites;
  sites.size = count;
  std::fill_n(sites.neurons.begin(), count + max_lanes, neuron);
  std::iota(sites.counters.begin(), sites.counters.begin() + count + max_lanes, counter);
  counter += static_cast<std::uint32_t>(count);
  draw_deviates(operation, 0, key, sites, numbers);
}

std::size_t batch_for(double mean, std::size_t room) {
  return static_cast<std::size_t>(std::min(mean + 2 * std::sqrt(mean) + 2, static_cast<double>(room)));
}

}  // namespace

PartnerFinder::PartnerFinder(const Search& search, KernelValues kernel, const RandomKey& key)
    : search_(search), kernel_(std::move(kernel)), draw_key_(key), trial_key_(key) {
  draw_key_.purpose = Purpose::connection_source;
  trial_key_.purpose = Purpose::connection_trial;
}

std::span<const SourceId> PartnerFinder::find() {
  search_.kernel == Kernel::relative_chance ? find_by_trials() : find_by_pair();
  if (found_.size() < search_.degree) find_in_list();
  return found_;
}

const Surroundings& PartnerFinder::look_around(SourceId seeker) {
  seeker_ = seeker;
  draws_ = trials_ = 0;
  found_.clear();
  surroundings_.look_around(search_, seeker);
  return surroundings_;
}

// A Poisson process runs along the line. Under a probability, a neuron that it hits again counts once.
void PartnerFinder::find_by_pair() {
  queue_all(surroundings_.certain(), [&] { try_queue(); });
  const double length = surroundings_.line_length();
  const bool counts_repeats = search_.kernel == Kernel::mean_count;
  std::uint64_t last = ~std::uint64_t{0};
  Column<double> points;
  for (double point = 0; point < length;) {
    if (queued_ > column_capacity / 2) try_queue();
    const std::size_t drawn = batch_for(length - point, column_capacity - queued_);
    draw(Operation::exponential, drawn, points);
    std::size_t hits = 0;
    for (std::size_t i = 0; i < drawn; ++i) {
      points[i] = point += points[i];
      hits += point < length ? 1 : 0;
    }
    const std::span<Candidate> located(&queue_[queued_], hits);
    surroundings_.locate_ascending({points.data(), hits}, located.data());
    for (const Candidate next : located) {
      queue_[queued_] = next;
      queued_ += counts_repeats || next.key() != last ? 1 : 0;
      last = next.key();
    }
  }
  try_queue();
}

void PartnerFinder::find_by_trials() {
  if (!search_.allow_multapses) taken_.reset(search_.degree, search_.pool_size << search_.geometry.axes());
  const std::uint64_t most_draws = neurons_in(surroundings_.on_line());
  while (found_.size() < search_.degree && draws_ < most_draws) {
    const auto found = static_cast<double>(found_.size());
    const double needed = (search_.degree - found) * (draws_ + 1.5) / (found + 1);
    queue_at_random(batch_for(needed, std::min<std::uint64_t>(column_capacity, most_draws - draws_)));
    try_queue();
  }
}

void PartnerFinder::find_in_list() {
  chances_.clear();
  const auto list_queue = [&] {
    evaluate_queue();
    for (std::size_t i = 0; i < sites_.size; ++i) {
      if (values_[i] > 0) chances_.push_back({values_[i], partners_[i], sites_.counters[i]});
    }
  };
  queue_all(surroundings_.on_line(), list_queue);
  list_queue();
  if (!chances_.empty()) search_.allow_multapses ? choose_with_repeats() : choose_distinct();
}

void PartnerFinder::choose_with_repeats() {
  const double largest = std::ranges::max(chances_, {}, &Chance::value).value;
  double sum = 0;
  for (Chance& chance : chances_) chance.value = sum += chance.value / largest;
  Column<double> numbers;
  while (found_.size() < search_.degree) {
    const std::size_t count = std::min(column_capacity, search_.degree - found_.size());
    draw(Operation::uniform, count, numbers);
    for (const double number : std::span(numbers.data(), count))
      found_.push_back(std::ranges::lower_bound(chances_, number * sum, {}, &Chance::value)->partner);
  }
}

// Drawing on until enough differ is a race, in which each arrives after an exponential time at its rate.
void PartnerFinder::choose_distinct() {
  Column<double> numbers;
  for (std::size_t i = 0; i < chances_.size(); ++i) {
    if (i % column_capacity == 0)
      draw(Operation::exponential, std::min(column_capacity, chances_.size() - i), numbers);
    chances_[i].value /= numbers[i % column_capacity];
  }
  std::ranges::stable_sort(chances_, std::greater(), &Chance::value);
  for (const Chance& chance : chances_) {
    if (found_.size() < search_.degree && taken_.insert(chance.counter)) found_.push_back(chance.partner);
  }
}

double PartnerFinder::estimate_sum() {
  constexpr std::size_t sample = 64;
  double sum = 0;
  if (const double length = surroundings_.line_length(); length > 0) {
    queue_at_random(sample);
    evaluate_queue();
    for (std::size_t i = 0; i < sites_.size; ++i) {
      const double rate = search_.kernel == Kernel::probability ? -math::log1p(-bounds_[i]) : bounds_[i];
      sum += std::max(values_[i], 0.0) / rate * length / sample;
    }
  }
  const std::uint64_t step = neurons_in(surroundings_.certain()) / sample + 1;
  std::uint64_t next = mix(seeker_) % step;
  for (const Stretch& stretch : surroundings_.certain()) {
    for (; next < stretch.count; next += step) (queue_[queued_++] = stretch.first).slot += next;
    next -= stretch.count;
  }
  evaluate_queue();
  for (std::size_t i = 0; i < sites_.size; ++i)
    sum += std::clamp(values_[i], 0.0, 1.0) * static_cast<double>(step);
  return sum;
}

void PartnerFinder::draw(Operation operation, std::size_t count, Column<double>& numbers) {
  draw_next(operation, draw_key_, seeker_, draws_, count, numbers);
}

void PartnerFinder::queue_at_random(std::size_t count) {
  Column<double> points;
  draw(Operation::uniform, count, points);
  operate(Operation::multiply, count, points, surroundings_.line_length());
  surroundings_.locate({points.data(), count}, &queue_[queued_]);
  queued_ += count;
}

template <class WhenFull>
void PartnerFinder::queue_all(std::span<const Stretch> stretches, const WhenFull& when_full) {
  for (const Stretch& stretch : stretches) {
    for (Candidate next = stretch.first; next.slot < stretch.first.slot + stretch.count; ++next.slot) {
      queue_[queued_++] = next;
      if (queued_ == column_capacity) when_full();
    }
  }
}

void PartnerFinder::evaluate_queue() {
  const std::size_t size = std::exchange(queued_, 0);
  const SourceId* neurons = search_.index().neurons.data();
  const Located& pool = search_.pool();
  for (std::size_t i = 0; i < size; ++i) {
    partners_[i] = neurons[queue_[i].slot];
    __builtin_prefetch(pool.points->coordinates().data() + (partners_[i] - pool.first) * pool.points->axes());
  }
  Column<double> held;
  if (search_.mask) {
    test_candidates(search_, surroundings_, {queue_.data(), size}, partners_.data(), held);
  } else {
    std::fill_n(held.begin(), size, 1);
  }
  const SourceId banned = search_.allow_autapses ? std::numeric_limits<SourceId>::max() : seeker_;
  const std::uint32_t pool_size = search_.pool_size;
  std::size_t kept = 0;
  for (std::size_t i = 0; i < size; ++i) {
    const Candidate& candidate = queue_[i];
    const SourceId partner = partners_[i];
    if (partner == banned || (candidate.is_far && !surroundings_.is_far(partner))) continue;
    partners_[kept] = partner;
    bounds_[kept] = candidate.bound->value;
    sites_.counters[kept] = candidate.image * pool_size + candidate.slot;
    kept += held[i] > 0 ? 1 : 0;
  }
  sites_.size = kept;
  std::fill_n(sites_.neurons.begin(), kept, seeker_);
  sites_.pad();
  kernel_(sites_, partners_.data(), values_);
}

void PartnerFinder::try_queue() {
  evaluate_queue();
  Column<double> trials;
  draw_next(Operation::uniform, trial_key_, seeker_, trials_, sites_.size, trials);
  std::size_t passed = 0;
  for (std::size_t i = 0, size = sites_.size; i < size; ++i) {
    partners_[passed] = partners_[i];
    sites_.counters[passed] = sites_.counters[i];
    passed += trials[i] * bounds_[i] < values_[i] ? 1 : 0;
  }
  if (search_.kernel != Kernel::relative_chance) {
    found_.insert(found_.end(), partners_.begin(), partners_.begin() + passed);
    return;
  }
  for (std::size_t i = 0; i < passed && found_.size() < search_.degree; ++i) {
    if (search_.allow_multapses || taken_.insert(sites_.counters[i])) found_.push_back(partners_[i]);
  }
}

}  // namespace spikemux::sim
