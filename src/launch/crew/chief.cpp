#include "launch/crew/chief.hpp"

#include <fmt/format.h>
#include <sys/socket.h>
#include <unistd.h>

#include <nlohmann/json.hpp>
#include <set>

#include "base/descriptor.hpp"
#include "launch/agreement/eviction.hpp"
#include "launch/crew/crew_link.hpp"
#include "launch/serving/client.hpp"
#include "launch/status/console.hpp"
#include "launch/status/outcome.hpp"
#include "launch/status/run_status.hpp"
#include "launch/system/secret.hpp"
#include "spikemux/record.hpp"

namespace spikemux::launch {
namespace {

using namespace std::chrono_literals;
using Packet = nlohmann::json;

constexpr Duration look_period = 10ms;
/// A script that has failed waits no longer for silent machines to hear of that.
constexpr Duration patience_after_failure = 10s;
/// A launcher that only waits for a place ends sooner.
constexpr Duration patience_with_outsiders = 10s;
constexpr std::size_t longest_memory = 1 << 20;

/// The script has asked something else, as after a Ctrl-C.
struct Superseded {};

bool has_question() {
  char first = 0;
  return recv(STDIN_FILENO, &first, 1, MSG_PEEK | MSG_DONTWAIT) >= 0 || errno != EAGAIN;
}

/// A script that is gone has ended by a failure.
Packet read_question(int flags) {
  std::string text(1 << 16, '\0');
  const ssize_t size = recv(STDIN_FILENO, text.data(), text.size(), flags);
  return size > 0 ? Packet::parse(text.substr(0, size)) : Packet{{"end", exit_other}};
}

void tell_script(const Packet& answer) {
  const std::string text = answer.dump(-1, ' ', false, Packet::error_handler_t::replace);
  send(STDIN_FILENO, text.data(), text.size(), MSG_NOSIGNAL);
}

Path path_in(const std::vector<unsigned char>& bytes) { return std::string(bytes.begin(), bytes.end()); }

Packet failure(const std::exception& error) {
  const Outcome outcome = outcome_of(error);
  return {{"error", outcome.message}, {"status", outcome.exit_status}};
}

class Chief {
 public:
  Chief(const Request& request, const CrewOptions& options)
      : link_(request),
        settings_(settings_from(changed({{"processes", std::to_string(count())}}, request.options))),
        runs_list_(link_.list().on_next_ports()),
        layout_(runs_list_.machines(settings_.processes)),
        order_{.script = random_id(), .machines = all_machines(count()), .keeps_runs = options.keeps_runs},
        members_(count()),
        memory_(options.memory) {
    link_.list().rank_endpoints(layout_, 1);
    recall();
  }

  void serve() {
    tell_script(answer_);
    for (;;) {
      while (question_.is_null() && !has_question()) turn();
      if (has_question()) {
        question_ = read_question(MSG_PEEK);
        remember();
        read_question(0);
      }
      if (question_.contains("end")) {
        if (!has_told_end_) end(question_["end"]);
        has_told_end_ = true;
        remember();
        return tell_script(Packet::object());  // Without an answer, the script asks a successor.
      }
      try {
        answer_ = answer_to(question_);
        answer_["number"] = std::exchange(question_, Packet()).at("number");
        remember();
        tell_script(answer_);
      } catch (const Superseded&) {
        continue;
      }
    }
  }

 private:
  struct Member {
    CrewReport report;
    std::optional<Duration> heard;
    unsigned failed_starts = 0;
    bool was_taken_back = false;
    std::uint64_t told_of_end = 0;  ///< Which of the machine's processes was.
  };

  /// Before anyone hears of a change, so that a successor can go on if this process is killed.
  void remember() const {
    const std::string text =
        Packet::array({order_.encode(), last_run_.encode(), question_, answer_, has_told_end_}).dump();
    if (pwrite(memory_, text.c_str(), text.size() + 1, 0) != std::ssize(text) + 1)
      throw Fault("cannot note the state of the script's machines: " + errno_text());
  }

  void recall() {
    std::string text(longest_memory, '\0');
    const ssize_t size = pread(memory_, text.data(), text.size(), 0);
    if (size < 0) throw Fault("cannot read the state of the script's machines: " + errno_text());
    if (size == 0) return remember();
    const Packet known = Packet::parse(text.substr(0, text.find('\0')));
    order_ = CrewOrder::from(known.at(0).get<Bytes>(), count());
    last_run_ = CrewOrder::from(known.at(1).get<Bytes>(), count());
    question_ = known.at(2);
    answer_ = known.at(3);
    has_told_end_ = known.at(4);
    for (const Machine machine : last_run_.machines) {
      if (machine != 0) members_[machine].heard = Duration();
    }
  }

  Packet answer_to(const Packet& question) try {
    if (question.contains("begin"))
      return begin_run(question["begin"], question["run"], path_in(question["model"]));
    if (question.contains("files")) return share_files(question["files"], question["adds"]);
    if (question.contains("find")) return find_run(path_in(question["find"]));
    if (question.contains("dismiss")) return dismiss_run(path_in(question["dismiss"]));
    check_start();
    return Packet::object();
  } catch (const Error& error) {
    return failure(error);
  }

  /// `kept_id` is 0 unless the script's own folder holds the run. `model` is empty if it may not go on with
  /// any.
  Packet begin_run(const std::string& folder, std::uint64_t kept_id, const Path& model) {
    order_.folder = folder;
    call_roll();
    if (kept_id == 0 && !model.empty()) kept_id = held_run_of(model);
    order_run(kept_id != 0 ? kept_id : random_id());
    std::size_t processes = 0;
    for (const Machine machine : order_.machines) processes += layout_.ranks_on(machine).size();
    Packet options = options_for_only(order_.machines, count(), settings_);
    options["hosts"] = runs_list_.only(order_.machines).text();
    options["processes"] = processes;
    options["script_run"] = order_.run;
    return {{"machines", order_.machines.size()}, {"options", options}, {"is_kept", kept_id != 0}};
  }

  /// Whether the machines still have as many disks with the finished run in `folder` as it had at its end.
  Packet find_run(const Path& folder) {
    order_.folder = folder.filename();
    call_roll();
    const StoredSteps own = stored_steps(*make_system_disk(), folder);
    const MachineSet holders = others([&](const Member& each) {
      return each.report.held.epoch == own.epoch && each.report.held.saved == own.saved;
    });
    return {{"has_all_disks", 1 + holders.size() >= own.disks}};
  }

  /// Gives the positions of those `lines` that any member has from an earlier job. See RecordersFiles.
  Packet share_files(const std::vector<std::string>& lines, bool adds) {
    if (order_.run == 0) call_roll();
    order_run(order_.run, lines, adds);
    // Within a run, a silent machine is the launchers' business.
    while (!others([&](const Member& each) { return answers(each) && !has_order(each); }).empty()) turn();
    std::set<std::uint32_t> known;
    for (const Machine machine : others(std::bind_front(&Chief::has_order, this)))
      known.insert(members_[machine].report.known_files.begin(), members_[machine].report.known_files.end());
    return {{"known", known}};
  }

  /// The id of a run of that model which the members hold, as after the loss of the script's disk, or else 0.
  std::uint64_t held_run_of(const Path& model) const try {
    if (others([](const Member& each) { return each.report.held.id != 0; }).empty()) return 0;
    const Digest digest = sim::load_model(model, {}).digest;
    const MachineSet holders = others(
        [&](const Member& each) { return each.report.held.id != 0 && each.report.held.model == digest; });
    return holders.empty() ? 0 : members_[holders.front()].report.held.id;
  } catch (const InputError&) {  // The run's start tells of that.
    return 0;
  }

  /// Waits until all members are free for a run. With --evict-after, a majority leaves silent ones out.
  void call_roll() {
    take_back();
    order_run(0);
    Reminder reminder(5s);
    for (const Duration began = link_.clock();; turn()) {
      const MachineSet awaited = others([&](const Member& each) { return !is_free(each); });
      if (awaited.empty()) return;
      if (has_question()) throw Superseded();
      if (awaited == lost() && may_leave_out(awaited)) return leave_out(awaited);
      const Duration waited = link_.clock() - began;
      const auto is_overdue = [&](Machine each) { return silence(members_[each]) > settings_.timeout; };
      if (waited > settings_.timeout || std::ranges::all_of(awaited, is_overdue))
        throw Fault(fmt::format("no word from {} for {}", link_.name(awaited), time_text(settings_.timeout)));
      if (reminder.due(waited))
        mention(fmt::format("waiting for {}, {} so far", link_.name(awaited), time_text(waited)));
    }
  }

  /// A run would wait out its timeout for a machine that has left before it began.
  void check_start() {
    const MachineSet failed = others([&](const Member& each) { return has_failed(each); });
    for (const Machine machine : failed) {
      if (members_[machine].report.exit_status != exit_bad_input) continue;
      const std::string why = last_words_of(machine);
      if (!members_[machine].was_taken_back || !may_leave_out({machine})) throw InputError(why);
      // The script has done without it, so a mistake in its command must not end the script.
      mention(why);
      leave_out({machine});
      throw Fault(why);
    }
    if (failed.empty()) {
      if (const MachineSet gone = lost(); may_leave_out(gone))
        throw Fault(fmt::format("no word from {} as the run started", link_.name(gone)));
      return;
    }
    const std::string why = last_words_of(failed.front());
    // One failure may be chance. After two, the machine's disk or ports are of no use.
    const MachineSet unfit =
        those_of(failed, [&](Machine each) { return ++members_[each].failed_starts > 1; });
    if (may_leave_out(unfit)) {
      mention(why);
      leave_out(unfit);
    }
    throw Fault(why);
  }

  /// The disk's fault that has ended the run may still last.
  Packet dismiss_run(const Path& folder) {
    const MachineSet failed = others([&](const Member& each) { return has_failed(each); });
    order_run(0);
    Reminder reminder(5s);
    for (const Duration began = link_.clock();; turn()) {
      try {
        return learn_from_run(folder, failed);
      } catch (const Error& error) {
        const Duration waited = link_.clock() - began;
        if (waited > settings_.timeout) throw;
        if (has_question()) throw Superseded();
        if (reminder.due(waited)) mention(fmt::format("{}; trying again", error.what()));
      }
    }
  }

  Packet learn_from_run(const Path& folder, const MachineSet& failed) {
    if (!has_manifest(folder)) return {{"was_stopped", false}};
    const RunStatus status = read_run_status(folder);
    MachineSet outsiders;
    if (readable_manifest(folder).value_or(Manifest()).run == last_run_.run) {
      for (const Machine position : status.evicted) outsiders.push_back(last_run_.machines.at(position));
    }
    if (const MachineSet unfit = unfit_among(outsiders, failed); !unfit.empty()) leave_out(unfit);
    return {{"was_stopped", status.state == State::stopped || status.state == State::finished}};
  }

  /// Of the machines that a run has ended without, those that have only waited for a place stay.
  MachineSet unfit_among(const MachineSet& outsiders, const MachineSet& failed) {
    for (const Duration began = link_.clock();; turn()) {
      MachineSet unfit = those_of(
          outsiders, [&](Machine each) { return contains(failed, each) || !is_free(members_[each]); });
      const auto is_decided = [&](Machine each) {
        return contains(failed, each) || members_[each].report.is_leaving || is_silent(members_[each]);
      };
      if (std::ranges::all_of(unfit, is_decided) || link_.clock() - began > patience_with_outsiders)
        return unfit;
    }
  }

  void end(int exit_status) {
    take_back();  // only to tell them
    order_.exit_status = exit_status;
    order_run(order_.run);  // A killed script has not dismissed its run, which then ends by itself.
    Reminder reminder(5s);
    const Duration patience = exit_status == exit_finished ? settings_.timeout : patience_after_failure;
    for (const Duration began = link_.clock(); link_.clock() - began < patience; turn()) {
      MachineSet awaited =
          others([&](const Member& each) { return !has_order(each) && !each.report.is_leaving; });
      // After an outage, a run's links may be back before these. Whoever is not told takes it for a failure.
      if (exit_status != exit_finished || link_.clock() - began > links_return_within)
        awaited = without(awaited, silent());
      if (awaited.empty()) return;
      if (reminder.due(link_.clock() - began))
        mention(fmt::format("waiting to tell {} that the script has ended", link_.name(awaited)));
    }
  }

  void turn() {
    for (const auto& [from, bytes] : link_.receive(look_period)) {
      Member& member = members_[from];
      CrewReport report = CrewReport::from(bytes);
      // A machine that has heard of the end may already have been given the next script's command.
      if (member.told_of_end != 0 && member.told_of_end != report.member) continue;
      member.report = std::move(report);
      member.heard = link_.clock();
      tell(from);
    }
    if (2 * (1 + others(std::bind_front(&Chief::answers, this)).size()) <= order_.machines.size())
      in_minority_at_ = link_.clock();
  }

  void tell(Machine machine) {
    Member& member = members_[machine];
    if (order_.exit_status != has_not_ended) member.told_of_end = member.report.member;
    link_.send(machine, order_.encode());
  }

  void order_run(std::uint64_t run, const std::vector<std::string>& files = {}, bool adds_files = false) {
    std::tie(order_.run, order_.files, order_.adds_files) = std::tie(run, files, adds_files);
    ++order_.number;
    if (run != 0) last_run_ = order_;
    remember();
    announce(order_.machines);
  }

  /// Silent ones get the order with the answer to their next report.
  void announce(const MachineSet& machines) {
    for (const Machine machine : machines) {
      if (answers(members_[machine])) tell(machine);
    }
  }

  bool may_leave_out(const MachineSet& machines) const {
    return settings_.evict_after && !machines.empty() && 2 * machines.size() < order_.machines.size();
  }

  void leave_out(const MachineSet& machines) {
    order_.machines = without(order_.machines, machines);
    remember();
    announce(machines);
    mention(fmt::format("the script has lost {}", link_.name(machines)));
  }

  /// The next order tells them.
  void take_back() {
    const MachineSet back = those_of(without(all_machines(count()), order_.machines), [&](Machine machine) {
      const Member& each = members_[machine];
      return answers(each) && each.report.script == order_.script && each.report.waits_outside &&
             !each.report.is_leaving;
    });
    for (const Machine machine : back) {
      members_[machine].failed_starts = 0;
      members_[machine].was_taken_back = true;
    }
    order_.machines = united(order_.machines, back);
  }

  Machine count() const { return link_.list().count(); }
  Duration silence(const Member& member) const { return link_.clock() - member.heard.value_or(Duration()); }
  bool answers(const Member& member) const { return member.heard && silence(member) < 1s; }
  bool is_free(const Member& member) const {
    return has_order(member) && !member.report.has_launcher && !member.report.is_leaving;
  }
  bool has_order(const Member& member) const {
    return member.report.script == order_.script && member.report.number == order_.number;
  }
  bool has_failed(const Member& member) const { return has_order(member) && member.report.exit_status > 0; }
  std::string last_words_of(Machine machine) const {
    return fmt::format("on {}: {}", link_.name({machine}), members_[machine].report.last_words);
  }
  MachineSet others(const std::function<bool(const Member&)>& holds) const {
    return those_of(order_.machines, [&](Machine each) { return each != 0 && holds(members_[each]); });
  }

  /// The machines may start as far apart as a run's.
  bool is_silent(const Member& member) const {
    return silence(member) >
           (member.heard ? settings_.evict_after : std::nullopt).value_or(settings_.timeout);
  }
  MachineSet silent() const { return others(std::bind_front(&Chief::is_silent, this)); }

  /// After an outage, the links do not all come back at once.
  MachineSet lost() const {
    const Duration grace = std::min(settings_.evict_after.value_or(Duration()), links_return_within);
    return link_.clock() - in_minority_at_ > grace ? silent() : MachineSet();
  }

  CrewLink link_;
  Settings settings_;
  MachineList runs_list_;
  Machines layout_;  // Each machine keeps its number of processes.
  CrewOrder order_;
  CrewOrder last_run_;
  std::vector<Member> members_;  // by machine
  Duration in_minority_at_{};
  int memory_;
  Packet question_;                  // until it is answered
  Packet answer_ = {{"number", 0}};  // the latest, or the greeting
  bool has_told_end_ = false;  // The members have then left, so a successor would wait for them in vain.
};

}  // namespace

int be_chief(const Request& request, const CrewOptions& options) {
  Client::require_socket();
  try {
    Chief(request, options).serve();
    return exit_finished;
  } catch (const std::exception& error) {
    tell_script(failure(error));
    return outcome_of(error).exit_status;
  }
}

}  // namespace spikemux::launch
