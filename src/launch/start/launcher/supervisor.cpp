#include "launch/start/launcher/supervisor.hpp"

#include <fmt/format.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstring>

#include "launch/start/launcher/crash_count.hpp"
#include "launch/start/launcher/shared_outcomes.hpp"
#include "launch/system/child_process.hpp"
#include "launch/system/signals.hpp"
#include "spikemux/record.hpp"

namespace spikemux::launch {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

/// How long the other ranks get after the first has ended. Those that are left are paused, or deep in a
/// build.
constexpr Duration grace = 3s;
/// Some programs send one Ctrl-C twice: to the process, and to its group.
constexpr Duration second_interrupt_after = 100ms;

constexpr Duration look_period = 250ms;

class Supervisor {
 public:
  explicit Supervisor(const Children& children)
      : children_(children),
        ranks_(children.machines.ranks_on(children.machine)),
        outcomes_(ranks_.size() + 1),
        crashes_(ranks_.size() + 1) {}

  Supervisor(const Supervisor&) = delete;
  ~Supervisor() {
    stop_agreement_process();
    signal_ranks(SIGKILL);
    for (const auto& child : positions_) waitpid(child.first, nullptr, 0);
  }

  std::optional<Outcome> run() {
    if (children_.agreement_process) start_agreement_process();
    for (Rank position = 0; position < ranks_.size(); ++position) start_rank(position);
    while (!positions_.empty() && !generation_is_over_ && Clock::now() < deadline_) {
      const bool is_urgent = highest_in(children_.notes, &RankNotes::stop) == Stop::urgent;
      if (is_urgent) give_up_if_all_are_paused();
      const auto signal =
          signals_.wait(std::min<Duration>(deadline_ - Clock::now(), is_urgent ? look_period : 1h));
      if (signal == SIGCHLD) {
        reap();
      } else if (signal) {
        pass_on(*signal);
      }
    }
    if (generation_is_over_) {
      children_.on_end_of_generation();
      return {};
    }
    // With the report written, whatever went wrong afterwards came too late to matter.
    const auto ending = has_reported() ? read_ending(children_.folder) : std::nullopt;
    if (!ending && !outcome_)
      return outcome_of(Fault("a rank died as the run ended, and the others have left"));
    if (!ending || (outcome_ && outcome_->exit_status != exit_resumable)) return outcome_;
    Outcome outcome = outcome_of(*ending);
    outcome.in_order = outcome_ && outcome_->in_order;
    return outcome;
  }

 private:
  bool has_reported() const { return highest_in(children_.notes, &RankNotes::has_reported); }

  /// Any rank that runs sees to a stop by itself, and knows a slow save from a missing rank.
  void give_up_if_all_are_paused() {
    const TimePoint now = Clock::now();
    const Duration elapsed = std::min<Duration>(now - std::exchange(last_look_, now), 2 * look_period);
    const auto is_paused = [&](const auto& child) {
      return now - children_.notes[child.second].last_sign.load() > look_period && is_stopped(child.first);
    };
    all_paused_for_ = std::ranges::all_of(positions_, is_paused) ? all_paused_for_ + elapsed : Duration();
    if (all_paused_for_ > patience_with_missing_ranks)
      end_with(outcome_of(GaveUpSaving(name_ranks(ranks_, children_.machines))), 0s);
  }

  void start_rank(Rank position) {
    const Monitor::EndNow end_now = [this, position](const Outcome& outcome) {
      outcomes_.put(position, outcome);
      _exit(outcome.exit_status);
    };
    children_.notes[position].ask_to_stop(highest_in(children_.notes, &RankNotes::stop));
    children_.notes[position].done_step = 0;
    const pid_t pid = fork_child([&] {
      try {
        end_now(children_.rank(position, end_now));
      } catch (const std::exception& error) {
        end_now(outcome_of(error));
      }
    });
    positions_[pid] = position;
    children_.notes[position].pid = pid;
  }

  void start_agreement_process() {
    agreement_process_ = fork_child([&] {
      try {
        if (const auto outcome = children_.agreement_process()) outcomes_.put(ranks_.size(), *outcome);
      } catch (const std::exception& error) {
        outcomes_.put(ranks_.size(), outcome_of(error));
      }
      _exit(0);
    });
  }

  void stop_agreement_process() {
    if (agreement_process_ == 0) return;
    kill(agreement_process_, SIGKILL);
    waitpid(std::exchange(agreement_process_, 0), nullptr, 0);
  }

  void signal_ranks(int signal) const {
    for (const auto& child : positions_) kill(child.first, signal);
  }

  void pass_on(int signal) {
    if (signal == SIGINT && first_interrupt_ && Clock::now() - *first_interrupt_ > second_interrupt_after) {
      return end_with(outcome_of(Interrupted("at once, without saving")), 0s);
    }
    if (signal == SIGINT && !first_interrupt_) first_interrupt_ = Clock::now();
    if (!std::exchange(has_told_of_stop_, true))
      mention(signal == SIGINT ? "saving and stopping; Ctrl-C again stops at once" : "saving and stopping");
    for (RankNotes& notes : children_.notes) notes.ask_to_stop(stop_for(signal));
    signal_ranks(signal);
  }

  void reap() {
    int status = 0;
    for (pid_t pid = 0; (pid = waitpid(-1, &status, WNOHANG)) > 0;) {
      if (pid == agreement_process_) {
        agreement_process_ = 0;
        on_end_of_agreement_process(status);
      } else if (const auto child = positions_.extract(pid)) {
        WIFEXITED(status) ? on_exit(child.mapped(), WEXITSTATUS(status))
                          : on_death(child.mapped(), WTERMSIG(status));
      }
    }
  }

  void on_end_of_agreement_process(int status) {
    if (const auto outcome = outcomes_.take(ranks_.size())) return end_with(*outcome, 0s);
    if (WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL) return start_agreement_process();
    generation_is_over_ = status == 0;
    if (generation_is_over_) return;
    const std::string crash = "the process that answers the other machines has crashed";
    // An exit status is a sanitizer's verdict, which a new start must not hide.
    if (!WIFSIGNALED(status)) return end_with(outcome_of(Fault(crash)), 0s);
    CrashCount& crashes = crashes_.back();
    if (!crashes.note(WTERMSIG(status), 0, highest_in(children_.notes, &RankNotes::saved_step)))
      return give_up_after(crash, crashes);
    mention(crash + "; starting it again");
    start_agreement_process();
  }

  void on_exit(Rank position, int exit_status) {
    if (exit_status == exit_to_rejoin) return end_with({exit_to_rejoin, State::failed, {}}, 0s);
    auto outcome = outcomes_.take(position);
    if (outcome && outcome->exit_status == exit_status) {
      outcome->is_of_ranks = true;
      return end_with(*outcome, outcome->state == State::failed ? 1s : grace);
    }
    outcome_.reset();  // a sanitizer's verdict must not hide behind another rank's success
    end_with({exit_other, State::failed, fmt::format("{} ended with status {}", name(position), exit_status)},
             grace);
  }

  void on_death(Rank position, int signal) {
    if (outcome_) return;
    const Step done = children_.notes[position].done_step;
    const Step saved = std::max(children_.notes[position].saved_step.load(),
                                last_saved_step(*make_system_disk(), children_.folder));
    const std::string death = fmt::format("{} died ({})", name(position), strsignal(signal));
    if (!crashes_[position].note(signal, done, saved))
      return give_up_after(fmt::format("{} after step {}", death, done), crashes_[position]);
    mention(death + "; starting it again");
    start_rank(position);
    // The others may have left already, and then nobody would answer the new one.
    if (has_reported()) deadline_ = std::min(deadline_, Clock::now() + 10 * grace);
  }

  void give_up_after(const std::string& death, const CrashCount& crashes) {
    const Fault fault(
        fmt::format("{}; giving up after {} deaths with nothing new saved", death, crashes.deaths()));
    end_with(outcome_of(fault), 0s);
  }

  void end_with(const Outcome& outcome, Duration wait) {
    if (!outcome_ || (outcome.first_hand && !outcome_->first_hand)) outcome_ = outcome;
    deadline_ = std::min(deadline_, Clock::now() + wait);
    stop_agreement_process();
  }

  std::string name(Rank position) const {
    return name_ranks(ranks_.subspan(position, 1), children_.machines);
  }

  const Children& children_;
  std::span<const Rank> ranks_;
  SignalQueue signals_{SignalQueue::ChildExits::reported};
  SharedOutcomes outcomes_;          // by position, and then the agreement process's
  std::vector<CrashCount> crashes_;  // likewise
  std::map<pid_t, Rank> positions_;
  pid_t agreement_process_ = 0;
  bool generation_is_over_ = false;
  bool has_told_of_stop_ = false;
  TimePoint last_look_ = Clock::now();
  Duration all_paused_for_{};
  std::optional<TimePoint> first_interrupt_;
  std::optional<Outcome> outcome_;
  TimePoint deadline_ = TimePoint::max();
};

}  // namespace

std::optional<Outcome> supervise(const Children& children) { return Supervisor(children).run(); }

}  // namespace spikemux::launch
