#include "checkpoint/moving/live_move.hpp"

#include <utility>

#include "checkpoint/epoch/collectives.hpp"
#include "checkpoint/moving/spikes_since_start.hpp"

namespace spikemux {

using namespace checkpoint;

LiveMove::Impl::Impl(Communicator& communicator, Step step, const Placement& from, const Placement& to)
    : communicator_(communicator),
      from_(from),
      to_(to),
      copied_at_(step),
      takers_(changing_sources(from, to, communicator.rank())),
      givers_(changing_sources(to, from, communicator.rank())),
      log_(from, communicator.rank(), step) {}

void LiveMove::Impl::copy_and_send(Simulation& simulation) {
  const Rank rank = communicator_.rank();
  Replayer& host = *simulation.replayer();
  host.keep_also_since(copied_at_);
  host.save_slices(0, base_.emplace(to_, rank));
  if (!takers_.empty()) {
    ChosenItems items(leaving_.emplace(from_, rank), [&](SourceId source) { return !has_stayed(source); });
    simulation.save(items);
  }
  is_done_ = false;
  task_ = communicator_.scheduler().spawn([this] {
    try {
      is_whole_ = leaving_ ? send_items(communicator_, takers_, *leaving_, gives_up_)
                           : receive_items(communicator_, givers_, *base_);
    } catch (...) {
      error_ = std::current_exception();
    }
    leaving_.reset();
    is_done_ = true;
  });
}

void LiveMove::Impl::end_sending() {
  gives_up_ = true;
  task_.reset();
}

void LiveMove::Impl::give_up() {
  end_sending();
  is_whole_ = false;
  error_ = nullptr;
  stopped_at_.reset();
  base_.reset();
  present_.reset();
}

std::vector<const SpikeLog*> LiveMove::Impl::logs() const {
  if (!since_start_) return {&log_};
  std::vector<const SpikeLog*> all;
  for (const SpikeLog& log : since_start_->impl_->logs) all.push_back(&log);
  return all;
}

Step LiveMove::Impl::restore(Replayer& host, ItemReader& end) {
  const Step step = stopped_at_.value();
  const std::vector<const SpikeLog*> all = logs();
  std::size_t begun = 0;
  std::optional<LogGatherer> gatherer;
  const auto next_spikes = [&]() -> const SpikeTrains* {
    for (;;) {
      if (const SpikeTrains* trains = gatherer ? gatherer->next() : nullptr) return trains;
      if (begun == all.size()) return nullptr;
      const SpikeLog& log = *all[begun++];
      const StepRange steps{log.anchor(), begun < all.size() ? all[begun]->anchor() : step};
      if (steps.empty()) continue;
      gatherer.emplace(communicator_, log, steps);
      gatherer->keep_only([&](SourceId source) { return host.listens_to(source); });
    }
  };
  Past past{step, copied_at_, base_ ? &*base_ : nullptr, next_spikes};
  past.end = &end;
  past.has_stayed = [this](SourceId source) { return has_stayed(source); };
  past.present = present_ ? &*present_ : nullptr;
  host.replay(past);
  give_up();
  return step - copied_at_;
}

LiveMove::LiveMove(std::unique_ptr<Impl> impl) : impl_(std::move(impl)) {}
LiveMove::~LiveMove() = default;

std::unique_ptr<LiveMove> LiveMove::begin(Communicator& communicator, Simulation& simulation, Step step,
                                          const Placement& from, const Placement& to, bool has_memory) {
  if (simulation.replayer() == nullptr || !simulation.replayer()->has_slices())
    throw UsageError("a live move needs a Replayer with slices");
  auto impl = std::make_unique<Impl>(communicator, step, from, to);
  const bool goes_both_ways = !impl->takers_.empty() && !impl->givers_.empty();
  if (holds_anywhere(communicator, Channel::main, !has_memory || goes_both_ways)) return nullptr;
  impl->copy_and_send(simulation);
  return std::unique_ptr<LiveMove>(new LiveMove(std::move(impl)));
}

std::unique_ptr<LiveMove> LiveMove::from_start(Communicator& communicator,
                                               std::shared_ptr<const SpikesSinceStart> spikes,
                                               const Placement& from, const Placement& to) {
  auto impl = std::make_unique<Impl>(communicator, 0, from, to);
  impl->since_start_ = std::move(spikes);
  return std::unique_ptr<LiveMove>(new LiveMove(std::move(impl)));
}

void LiveMove::add(std::span<const Spike> fired) {
  if (!impl_->since_start_) impl_->log_.add(fired);
}

bool LiveMove::has_arrived() const {
  if (!impl_->is_done_) return false;
  if (impl_->error_) std::rethrow_exception(impl_->error_);
  return impl_->is_whole_;
}

void LiveMove::end_sending() { impl_->end_sending(); }

void LiveMove::set_aside(Simulation& simulation, Step step) {
  Impl& own = *impl_;
  if (has_arrived()) simulation.save(own.present_.emplace(own.to_, own.communicator_.rank()));
  stop_at(step);
}

void LiveMove::stop_at(Step step) {
  if (!has_arrived()) return;
  if (impl_->since_start_ && impl_->since_start_->impl_->last != step)
    throw UsageError("a move from the start lacks some of the spikes");
  impl_->stopped_at_ = step;
}

std::unique_ptr<LiveMove> LiveMove::confirm(Communicator& communicator, std::unique_ptr<LiveMove> move,
                                            const Placement& placement) {
  Digest own = 0;
  if (const Impl* impl = move ? move->impl_.get() : nullptr;
      impl != nullptr && impl->stopped_at_ && impl->to_.digest() == placement.digest())
    own = mix(mix(mix(impl->from_.digest()) + impl->copied_at_) + *impl->stopped_at_) | 1;
  const std::vector<std::uint64_t> most =
      all_reduce(communicator, Channel::main, {own, ~own}, Reduction::max);
  return own != 0 && most[0] == ~most[1] ? std::move(move) : nullptr;
}

}  // namespace spikemux
