#include "launch/crew/member.hpp"

#include <fmt/format.h>

#include "base/reading.hpp"
#include "launch/agreement/agreement.hpp"
#include "launch/crew/crew_link.hpp"
#include "launch/crew/recorders_files.hpp"
#include "launch/crew/served_run.hpp"
#include "launch/folder/files/manifest.hpp"
#include "launch/status/console.hpp"
#include "launch/status/outcome.hpp"
#include "launch/system/secret.hpp"
#include "launch/system/signals.hpp"
#include "spikemux/record.hpp"

namespace spikemux::launch {
namespace {

using namespace std::chrono_literals;

/// While a launcher ends, the next run waits for it.
constexpr Duration quick_look = 5ms;
constexpr const char* evicted =
    "this machine was evicted, and the script has gone on without it; give its command again to take part "
    "again";

class Member {
 public:
  Member(const Request& request, const CrewOptions& options)
      : request_(request),
        options_(options),
        link_(request),
        timeout_(settings_from(request.options).timeout) {}

  /// Returns why it has left early, if it has.
  std::string serve() {
    while (run_ || !is_done()) {
      if (link_.clock() >= next_report_) report();
      for (const auto& [from, bytes] : link_.receive(run_ && !is_wanted() ? quick_look : tick)) {
        if (from == 0) take(CrewOrder::from(bytes, link_.list().count()));
      }
      if (link_.take_displacement()) give_way();
      mind_silence();
      if (signals_.wait(0s)) stop();
      tend_run();
    }
    report();
    return farewell_;
  }

 private:
  enum class Place { unknown, outside, inside };

  bool is_done() const { return !farewell_.empty() || order_.exit_status != has_not_ended; }
  bool is_wanted() const { return order_.run != 0 && order_.run == run_id_ && (!is_done() || stops_); }

  void leave(const std::string& why) {
    if (farewell_.empty()) farewell_ = why;
  }

  void stop() {
    if (run_) run_->stop(stops_);
    leave("stopped on request");
    stops_ = true;
  }

  /// One that has had no order may be meant for the next script on that machine, and waits for it.
  void give_way() {
    if (order_.script == 0) {
      if (!std::exchange(was_turned_away_, true))
        mention(fmt::format("the script on {} has another machine in this one's place", link_.name({0})));
      return;
    }
    if (run_) run_->stop(/*at_once=*/true);
    leave(describe(Dismissal::displaced));
  }

  void take(CrewOrder order) {
    if (order_.script != 0 && order.script != order_.script)
      return leave(fmt::format("another script has been started on {}", link_.name({0})));
    heard_ = link_.clock();
    if (order.script != order_.script || order.number > order_.number) next_report_ = {};
    if (order.number > order_.number && order.run == 0) held_ = run_in(order.folder);
    if (order.number > order_.number && order.adds_files && options_.keeps_runs) files_.add(order.files);
    if (order.number >= order_.number) order_ = std::move(order);
    if (contains(order_.machines, request_.host_options.index.value_or(0))) {
      place_ = Place::inside;
    } else if (place_ == Place::inside) {
      leave(evicted);
    } else if (std::exchange(place_, Place::outside) == Place::unknown) {
      mention("the script has gone on without this machine, which waits for its next run");
    }
    if (order_.exit_status > exit_finished)
      leave(fmt::format("the script on {} has failed", link_.name({0})));
  }

  HeldRun run_in(const std::string& folder) const try {
    if (!options_.keeps_runs || folder.empty()) return {};
    const Manifest manifest = readable_manifest(request_.folder / folder).value_or(Manifest());
    HeldRun held{manifest.run, manifest.model};
    try {
      const StoredSteps stored = stored_steps(*make_system_disk(), request_.folder / folder);
      held.epoch = stored.epoch;
      held.saved = stored.saved;
    } catch (const Error&) {  // It still holds the run's model.
      held.epoch = 0;
    }
    return held;
  } catch (const Error&) {  // The run's start tells of that.
    return {};
  }

  void mind_silence() {
    const Duration silence = link_.clock() - heard_;
    if (silence < 2 * tick) reminder_.reset();
    const auto script = [&] { return "the script on " + link_.name({0}); };
    // A run may not need this link. It has its own timeouts, and leaving would stop it on all machines.
    if (silence > timeout_ && !run_)
      return leave(fmt::format("no word from {} for {}", script(), time_text(timeout_)));
    if (reminder_.due(silence))
      mention(fmt::format("waiting for {}, {} so far", script(), time_text(silence)));
  }

  void tend_run() {
    if (run_ && !is_wanted()) run_->dismiss(link_.clock(), options_.keeps_runs || order_.run == run_id_);
    if (const std::optional<Outcome> outcome = run_ ? run_->outcome() : std::nullopt) {
      ending_ = outcome;
      run_.reset();
      if (outcome->exit_status == exit_evicted) leave(evicted);
      next_report_ = {};
    }
    if (unreadable_since_ && order_.run == run_id_) look_at_disk();
    if (run_ || order_.run == run_id_ || is_done() || place_ != Place::inside) return;
    ending_.reset();
    try {
      if (order_.run != 0) run_.emplace(request_, options_, link_.list(), order_);
      if (run_) unreadable_since_.reset();
    } catch (const Error& error) {
      if (waits_out(error)) return;
      ending_ = outcome_of(error);
      mention(error.what());
    }
    run_id_ = order_.run;
  }

  /// A machine whose disk cannot be read has as long to come back as a lost one. It gives up just before the
  /// others do, so that the script hears why.
  bool waits_out(const Error& error) {
    const auto* failure = dynamic_cast<const ReadFailure*>(&error);
    if (failure == nullptr || failure->is_denied()) return false;
    if (!unreadable_since_) {
      unreadable_since_ = link_.clock();
      mention(fmt::format("{}; waiting for the disk", error.what()));
    }
    return link_.clock() - *unreadable_since_ < timeout_ - 1s;
  }

  /// The retries of one call share a wait, but a disk that has come back since gets a new one.
  void look_at_disk() try {
    readable_manifest(request_.folder);
    unreadable_since_.reset();
    mention("the disk can be read again");
  } catch (const Error&) {
    return;
  }

  void report() {
    CrewReport report{
        id_, order_.script, order_.number, run_.has_value(), !farewell_.empty(), place_ == Place::outside};
    if (ending_ && run_id_ == order_.run) {
      report.exit_status = ending_->exit_status;
      report.last_words = ending_->message;
    }
    report.held = held_;
    for (std::uint32_t at = 0; at < order_.files.size(); ++at) {
      if (files_.knows(order_.files[at])) report.known_files.push_back(at);
    }
    link_.send(0, report.encode());
    next_report_ = link_.clock() + tick;
  }

  const Request& request_;
  const CrewOptions& options_;
  CrewLink link_;
  SignalQueue signals_;
  Duration timeout_;
  std::uint64_t id_ = random_id();
  CrewOrder order_;
  Place place_ = Place::unknown;
  Duration heard_{};
  Duration next_report_{};
  Reminder reminder_{5s};
  std::uint64_t run_id_ = 0;  // of `run_` or `ending_`
  HeldRun held_;
  RecordersFiles files_{request_.folder};
  std::optional<ServedRun> run_;
  std::optional<Outcome> ending_;
  std::optional<Duration> unreadable_since_;
  std::string farewell_;
  bool stops_ = false;
  bool was_turned_away_ = false;
};

}  // namespace

int be_member(const Request& request, const CrewOptions& options) {
  const std::string farewell = Member(request, options).serve();
  if (!options.keeps_runs) make_system_disk()->remove(request.folder);
  if (!farewell.empty()) throw Fault(farewell);
  return exit_finished;
}

}  // namespace spikemux::launch
