#include "launch/rank/rank_workers.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <utility>

namespace spikemux::launch {
namespace {

using namespace std::chrono_literals;

constexpr double idle_share = 0.8;
constexpr double least_better_s = 5;

/// Where more are taken, the whole machine is crowded, and no core is better than another.
constexpr bool may_leave(std::size_t cores, std::size_t of_all) { return cores > 0 && 4 * cores <= of_all; }

}  // namespace

// Without compression, some worker would get a whole further thread.
RankWorkers::RankWorkers(const Settings& settings, Machine machines, Worker workers,
                         std::span<const unsigned> cores, Binding& binding, Tell tell, CoreSenses senses)
    : most_(workers),
      cores_(cores),
      binding_(binding),
      tell_(std::move(tell)),
      senses_(std::move(senses)),
      is_one_machine_(machines == 1),
      may_change_(settings.workers == 0 && settings.engine.compression != Compression::off &&
                  may_leave(1, cores.size())) {
  // Several machines make no stop to take a core back, and each that lacks one slows all.
  const Duration lasting = is_one_machine_ ? 150ms : 3s;
  std::vector<unsigned> taken = may_change_ ? senses_.find_taken(cores, lasting) : std::vector<unsigned>();
  if (!may_leave(taken.size(), most_)) taken.clear();
  start_without(std::move(taken));
}

void RankWorkers::start_without(std::vector<unsigned> left) {
  const bool is_news = left != left_;
  left_ = std::move(left);
  std::vector<unsigned> used(cores_.begin(), cores_.end());
  std::erase_if(used, [&](unsigned core) { return std::ranges::count(left_, core) > 0; });
  binding_.start_over(used);
  pool_.reset();
  pool_ = make_thread_pool(most_ - left_.size(), [this](Worker worker) { binding_.enrol(worker); });
  better_s_ = 0;
  if (!is_news) return;
  tell_(left_.empty()
            ? fmt::format("uses all its {} cores again", most_)
            : fmt::format("uses {} of its {} cores, since other work keeps the rest busy", size(), most_));
}

void RankWorkers::begin_period(const Figures& figures) {
  if (!may_change_) return;
  period_ = {figures, senses_.crowding(binding_).queued, std::vector<Duration>(left_.size())};
  std::ranges::transform(left_, period_.idle.begin(), senses_.time_idle);
}

double RankWorkers::end_period(const Figures& figures) {
  if (!may_change_) return 0;
  const PeriodStart start = period_;
  begin_period(figures);
  const Duration length = figures.time - start.figures.time;
  const double seconds = to_seconds(length);
  std::vector<unsigned> busy;
  for (std::size_t i = 0; i < left_.size(); ++i) {
    if (period_.idle[i] - start.idle[i] < idle_share * length) busy.push_back(left_[i]);
  }
  const double queued = to_seconds(period_.queued - start.queued) / seconds;
  const double waited = to_seconds(figures.waited_for_workers - start.figures.waited_for_workers) / seconds;
  if (queued < 0.1) usual_wait_ = std::lerp(usual_wait_, waited, 0.3);

  // Which cores those are may have changed since, but once there are enough, the system finds the free ones.
  std::vector<unsigned> taken = senses_.crowding(binding_).taken;
  const auto lacking = static_cast<std::size_t>(std::max(1.0, std::round(queued)));
  taken.resize(may_leave(left_.size() + lacking, most_) ? std::min(lacking, taken.size()) : 0);
  // Where the workers share their work, a taken core costs less than one worker fewer would.
  const double by_leaving =
      std::min(waited - usual_wait_, queued) - static_cast<double>(taken.size()) / size();
  double saved = 0;
  if (!taken.empty() && by_leaving > 0) {
    saved = by_leaving;
    better_left_ = left_;
    std::ranges::copy(taken, std::back_inserter(better_left_));
  } else if (const auto idle = static_cast<double>(left_.size() - busy.size()); idle > 0) {
    saved = -idle / (size() + idle);
    better_left_ = std::move(busy);
  }
  better_s_ = std::clamp(better_s_ + (saved != 0 ? seconds : -seconds), 0.0, 2 * least_better_s);
  return saved;
}

void RankWorkers::change_if_due(const std::function<void()>& drop_engine) {
  // On one machine the stop is for the cores, so the judge has seen it last.
  if (better_s_ == 0 || (!is_one_machine_ && better_s_ < least_better_s)) return;
  drop_engine();
  start_without(better_left_);
}

}  // namespace spikemux::launch
