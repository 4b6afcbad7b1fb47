#include "launch/rank/rank_workers.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <utility>

namespace spikemux::launch {
namespace {

using namespace std::chrono_literals;

/// Several of the binding's reviews.
constexpr Duration shortest_period = 500ms;
constexpr double idle_share = 0.8;

}  // namespace

RankWorkers::RankWorkers(const Settings& settings, Worker workers, std::span<const unsigned> cores,
                         Binding& binding, Tell tell, CoreSenses senses)
    : most_(workers), cores_(cores), binding_(binding), tell_(std::move(tell)), senses_(std::move(senses)) {
  // Without compression, some worker would get a whole further thread.
  const bool may_change =
      settings.workers == 0 && settings.engine.compression != Compression::off && may_leave(1, cores.size());
  // A run that promises to write no checkpoint has none to move at.
  may_move_ = may_change && settings.checkpoint_when != CheckpointPolicy::When::never;
  std::vector<unsigned> taken = may_change ? senses_.find_taken(cores) : std::vector<unsigned>();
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
  period_.reset();
  if (!is_news) return;
  tell_(left_.empty()
            ? fmt::format("uses all its {} cores again", most_)
            : fmt::format("uses {} of its {} cores, since other work keeps the rest busy", size(), most_));
}

bool RankWorkers::wants_figures(TimePoint now) const {
  return may_move_ && !due_ && (!period_ || now - period_->figures.time >= shortest_period);
}

void RankWorkers::note(const Figures& figures, Step last_step, Duration move_time) {
  Binding::Crowding crowding = senses_.crowding(binding_);
  PeriodStart end = {figures, crowding.queued, std::vector<Duration>(left_.size())};
  std::ranges::transform(left_, end.idle.begin(), senses_.time_idle);
  const std::optional<PeriodStart> start = std::exchange(period_, end);
  if (!start || figures.step <= start->figures.step) return;  // A recovery has gone back.

  const Duration length = figures.time - start->figures.time;
  std::vector<unsigned> busy;
  for (std::size_t i = 0; i < left_.size(); ++i) {
    if (end.idle[i] - start->idle[i] < idle_share * length) busy.push_back(left_[i]);
  }
  // Which cores those are may have changed since, but once there are enough, the system finds the free ones.
  const double queued_s = to_seconds(end.queued - start->queued);
  const auto lacking = static_cast<std::size_t>(std::max(1.0, std::round(queued_s / to_seconds(length))));
  crowding.taken.resize(may_leave(left_.size() + lacking, most_) ? std::min(lacking, crowding.taken.size())
                                                                 : 0);
  const CoreJudge::Period period = {
      .seconds = to_seconds(length),
      .workers = size(),
      .waited_s = to_seconds(figures.waited_for_workers - start->figures.waited_for_workers),
      .queued_s = queued_s,
      .taken = static_cast<Worker>(crowding.taken.size()),
      .idle = static_cast<Worker>(left_.size() - busy.size())};
  const double periods_left = 1.0 * (last_step - figures.step) / (figures.step - start->figures.step);
  const CoreJudge::Verdict verdict =
      judge_.note(period, to_seconds(move_time), periods_left * period.seconds);
  if (verdict == CoreJudge::Verdict::come_back) due_ = std::move(busy);
  if (verdict == CoreJudge::Verdict::leave)
    std::ranges::copy(crowding.taken, std::back_inserter(due_.emplace(left_)));
}

void RankWorkers::change_if_due(const std::function<void()>& drop_engine) {
  if (!due_) return;
  drop_engine();
  start_without(*std::exchange(due_, {}));
}

}  // namespace spikemux::launch
