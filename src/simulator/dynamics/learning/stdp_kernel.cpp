#include "simulator/dynamics/learning/stdp_kernel.hpp"

#include "simulator/dynamics/learning/rule_changes.hpp"

namespace spikemux::sim {
namespace {

/// How often each pass calls fetch_some() for a stride.
constexpr double look_up_fetches = 3, potentiation_fetches = 3, depression_fetches = 1;
/// A batch is held back until so many synapses wait behind it.
const std::size_t lead_synapses = StdpBatch::usual_size / 3;

}  // namespace

StdpKernel::StdpKernel(double step_ms, const SpikeHistory& history, const StdpDeliveries& deliveries,
                       Take take)
    : work_(new StdpWork{history.impl(), step_ms, deliveries}), take_(std::move(take)) {
  for (std::unique_ptr<StdpBatch>& batch : batches_) batch = std::make_unique<StdpBatch>();
}
StdpKernel::~StdpKernel() = default;

void StdpKernel::add(const LearningSynapses& synapses, std::span<const RowSpike> rows,
                     const Arrival* arrivals) {
  for (waiting_.start(synapses, rows, arrivals); !waiting_.empty();) {
    batches_[held_++]->fill(waiting_);
    batches_[held_ - 1]->touch_pages();
    std::size_t behind = 0;
    for (std::size_t nth = 1; nth < held_; ++nth) behind += batches_[nth]->size;
    for (; behind >= lead_synapses || held_ == batches_.size(); behind -= batches_.front()->size)
      pass_oldest();
  }
}

void StdpKernel::finish() {
  while (held_ > 0) pass_oldest();
}

void StdpKernel::pass_oldest() {
  StdpWork& work = *work_;
  StdpBatch& batch = *batches_.front();
  std::rotate(batches_.begin(), batches_.begin() + 1, batches_.begin() + held_--);
  work.batch = &batch;
  work.horizon = stdp_horizon(tau_plus_of(*batch.synapses.type), work.step_ms);
  const std::optional<RuleState> declared = declared_state(*batch.synapses.type);
  work.target_counting = declared ? declared->target : Counting::all;
  work.unfetched = std::span(batches_).first(held_);
  batch.fetch(batch.line_count);
  // The processor drops some of a burst of requests, so none may be left over. A small batch keeps the pace.
  const auto set_pace = [&](double fetches_per_stride) {
    if (batch.size < lead_synapses) return;
    std::size_t lines = 0;
    for (const std::unique_ptr<StdpBatch>& later : work.unfetched)
      lines += later->line_count - later->fetched_lines;
    work.lines_per_fetch = lines * StdpWork::stride / (fetches_per_stride * batch.size) + 1;
  };
  set_pace(look_up_fetches + potentiation_fetches * pairings_per_synapse_ + depression_fetches);
  look_up(work);
  if (batch.size >= lead_synapses) {
    pairings_per_synapse_ = 0;
    for (const Round& round : work.rounds) pairings_per_synapse_ += round.size;
    pairings_per_synapse_ /= batch.size;
  }
  set_pace(potentiation_fetches * pairings_per_synapse_ + depression_fetches);
  if (declared) {
    if (!rule_changes_) rule_changes_ = std::make_unique<RuleChanges>();
    rule_changes_->change_weights(work, {*declared, work.step_ms});
  } else {
    change_weights(work);
  }
  take_(batch);
}

}  // namespace spikemux::sim
