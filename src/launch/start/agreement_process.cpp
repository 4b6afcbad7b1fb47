#include "launch/start/agreement_process.hpp"

#include <csignal>
#include <future>

#include "launch/agreement/stand_in.hpp"
#include "launch/folder/history_file.hpp"
#include "launch/start/model_transfer.hpp"
#include "launch/start/terms.hpp"
#include "launch/status/console.hpp"
#include "launch/system/signals.hpp"
#include "launch/system/sleep_watch.hpp"

namespace spikemux::launch {
namespace {

constexpr Duration longest_gap_between_signs = std::chrono::seconds(2);
constexpr Duration time_to_name_again = std::chrono::seconds(4);
/// The ranks simulate nothing until their joining is noted.
constexpr Duration wait_for_joining = std::chrono::milliseconds(10);

/// A rank that answers may be only slow, so it hangs just in time to be evicted before the others give up.
Duration hangs_after(const Settings& settings, Duration progress_timeout) {
  if (!settings.evict_after) return Duration::max();
  return progress_timeout - time_to_evict(*settings.evict_after);
}

class RankWatch {
 public:
  explicit RankWatch(std::span<const RankNotes> notes) : notes_(notes) {}

  Agreement::RankHealth look(Duration hangs_after) {
    const TimePoint now = std::chrono::steady_clock::now();
    TimePoint oldest_sign = TimePoint::max();
    for (const RankNotes& one : notes_) oldest_sign = std::min(oldest_sign, one.last_sign.load());
    // The whole machine may have stood still. And the silences of different ranks must not add up.
    const bool has_slept = now - std::exchange(looked_, now) > longest_gap_between_signs / 2;
    if (has_slept || oldest_sign > missed_since_) counts_from_ = now;
    const bool all_work = now - std::max(oldest_sign, counts_from_) < longest_gap_between_signs;
    missed_since_ = all_work ? TimePoint::max() : std::min(missed_since_, now);
    // A rank's restart ends every wait for a moment, which must not begin the count for an eviction anew.
    const std::uint64_t before = std::exchange(intervals_, notes_.front().intervals);
    if (before != intervals_ || any_in(notes_, &RankNotes::has_reported)) held_up_until_ = {};
    if (any_in(notes_, &RankNotes::is_held_up)) held_up_until_ = now + time_to_name_again;
    const Epoch epoch = epoch_in(notes_, &RankNotes::started);
    const bool any_hangs = std::ranges::any_of(
        notes_, [&](const RankNotes& one) { return one.has_held_up.load() > hangs_after; });
    const bool any_starved = std::ranges::any_of(notes_, &RankNotes::is_starved);
    const Epoch joined = epoch_in(notes_, &RankNotes::joined);
    return {joined != 0,
            now < held_up_until_,
            all_work && !any_hangs,
            epoch,
            any_starved,
            joined,
            notes_.front().had_other_disks,
            intervals_};
  }

 private:
  std::span<const RankNotes> notes_;
  std::uint64_t intervals_ = 0;
  TimePoint held_up_until_;
  TimePoint looked_ = std::chrono::steady_clock::now();
  TimePoint counts_from_ = looked_;
  TimePoint missed_since_ = TimePoint::max();
};

/// Stores histories in order. A sync can take minutes, and a member that answered no call meanwhile would be
/// evicted, so one that nobody waits for is stored ahead by another thread.
class HistoryWriter {
 public:
  explicit HistoryWriter(std::function<void(const History&)> store) : store_(std::move(store)) {}

  void store(const History& history) {
    if (writing_.valid()) writing_.get();
    if (history != std::exchange(last_, history)) store_(history);
  }

  /// Whether `history` is stored by now.
  bool store_ahead(const History& history) {
    if (!is_idle()) return false;
    if (history != std::exchange(last_, history)) writing_ = std::async(store_, history);
    return is_idle();
  }

 private:
  bool is_idle() {
    if (!writing_.valid()) return true;
    if (writing_.wait_for(wait_for_joining) == std::future_status::timeout) return false;
    writing_.get();
    return true;
  }

  std::function<void(const History&)> store_;
  std::optional<History> last_;
  std::future<void> writing_;
};

}  // namespace

Dismissal AgreementProcess::serve(Transport& transport) const try {
  return take_part(transport);
} catch (const DiskError& error) {
  say(error.what());
  stop_all(transport);
}

// The ranks pass a stop on only within their generation, which the other machines may just be leaving.
void AgreementProcess::stop_all(Transport& transport) const {
  kill(launcher_pid, SIGTERM);
  MemberState last_word = state;
  last_word.stop = Stop::urgent;
  refresh(last_word);
  for (StandIn stand_in(transport, std::move(last_word));; transport.wait(Agreement::tick, false))
    stand_in.turn();
}

Dismissal AgreementProcess::take_part(Transport& transport) const {
  MemberState own = state;
  own.history = stored_history();  // its predecessor may have died
  own.progress_timeout = job.settings.progress_timeout;
  const auto scheduler = make_system_scheduler();
  ModelTransfer model_transfer(transport, job.folder, job.manifest.files);
  SleepWatch sleep_watch;
  HistoryWriter writer(std::bind_front(&AgreementProcess::store, this));
  Agreement agreement(transport, *scheduler, std::move(own),
                      {.store =
                           [&](const MemberState& changed) {
                             agreement.stand_in_during([&] { writer.store(changed.history); });
                           },
                       .on_objection = std::bind_front(tell_of_objection, std::cref(transport.machines())),
                       .on_other_message = std::bind_front(&ModelTransfer::on_message, &model_transfer),
                       .refresh = std::bind_front(&AgreementProcess::refresh, this),
                       .timeout = job.settings.timeout,
                       .time_slept = std::bind_front(&SleepWatch::time_slept, &sleep_watch),
                       .shares_disk = shares_disk,
                       .is_displaced = is_displaced});

  const auto pass_on_stop = [&] {
    if (const Stop theirs = agreement.own().stop; theirs > stop_in(notes)) {
      notes.front().ask_to_stop(theirs);
      kill(launcher_pid, theirs == Stop::urgent ? SIGTERM : SIGUSR1);
    }
  };
  SignalQueue signals;
  RankWatch rank_watch(notes);
  bool has_joined = state.history.has_joined() || notes.front().noted != 0;
  Step noted_save = 0;
  Epoch disks_seen_in = notes.front().noted;
  while (agreement.own().history.latest() == state.history.latest()) {
    const bool is_unnoted = notes.front().noted < std::max<Epoch>(epoch_in(notes, &RankNotes::joined), 1);
    agreement.wait(is_unnoted ? wait_for_joining : Agreement::tick);
    // Only a running machine shows whether it shares the folder, and all run when the ranks have just begun.
    const Epoch began = epoch_in(notes, &RankNotes::started);
    if (job.settings.evict_after && began > std::exchange(disks_seen_in, began))
      notes.front().had_other_disks = !std::ranges::all_of(state.history.latest().machines, shares_disk);
    Agreement::RankHealth ranks =
        rank_watch.look(hangs_after(job.settings, agreement.shortest_progress_timeout()));
    const std::optional<History> joined = agreement.history_after(ranks);
    if (joined && !writer.store_ahead(*joined)) ranks.have_joined = false;
    agreement.report(ranks);
    if (ranks.have_joined && !std::exchange(has_joined, true)) on_joining();
    for (RankNotes& one : notes) one.noted = ranks.have_joined ? ranks.epoch : one.noted.load();
    const Step saved = notes.front().saved_step;
    if (saved > 0 && saved != std::exchange(noted_save, saved)) note_save(host_options, state.run, saved);
    if (any_in(notes, &RankNotes::has_reported)) agreement.set_phase(Phase::ending);
    if (ranks.are_held_up || !ranks.are_working || ranks.are_starved) agreement.request_stop(stop_in(notes));
    // A machine that has left may already have begun the next command, which must not take this one's terms.
    const bool is_leaving = agreement.own().phase == Phase::ending && !ranks.are_held_up;
    if (!is_leaving) agreement.turn();
    if (agreement.dismissal() != Dismissal::none) return agreement.dismissal();
    const MachineSet starved = agreement.starved();
    for (std::size_t position = 0; position < starved_machines.size(); ++position)
      starved_machines[position] = contains(starved, state.history.latest().machines[position]);
    pass_on_stop();
    // SIGINT is passed on as SIGTERM, since the launcher may have had it too, and would take it for a second
    // Ctrl-C.
    if (const auto signal = signals.wait(is_leaving ? Agreement::tick : Duration()))
      kill(launcher_pid, signal == SIGINT ? SIGTERM : *signal);
  }
  agreement.heed_held_back_stops();
  pass_on_stop();
  return Dismissal::none;
}

void AgreementProcess::close(bool in_order) const try {
  // The last save may have come after the agreement process last looked.
  if (const Step saved = notes.front().saved_step; saved > 0) note_save(host_options, state.run, saved);
  History history = stored_history();
  if (history.latest() == state.history.latest() && epoch_in(notes, &RankNotes::joined) != 0)
    history.note_joining(epoch_in(notes, &RankNotes::started), state.is_behind);
  if (in_order) history.commands_ended = state.terms.value().commands_ended + 1;
  store(history);
} catch (const DiskError&) {  // which must not hide the ranks' outcome
}

// The folder would tell it too, but a slow disk must not keep a call from being answered.
void AgreementProcess::refresh(MemberState& own) const {
  FolderState folder_state = FolderState::of(own);
  folder_state.newest_epoch = std::max(folder_state.newest_epoch, epoch_in(notes, &RankNotes::joined));
  own.folder_state = folder_state.encode();
  for (const RankNotes& one : notes) own.saved = std::max(own.saved, one.saved_step.load());
}

History AgreementProcess::stored_history() const {
  return read_history(job.folder, host_options, state.run).value_or(state.history);
}

void AgreementProcess::store(const History& history) const {
  job.check_folder();
  write_history(job.folder, host_options, state.run, history);
}

}  // namespace spikemux::launch
