#include "launch/serving/recollection.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <cmath>
#include <thread>

#include "launch/conversion/conversion.hpp"
#include "launch/folder/checks/earlier_results.hpp"
#include "launch/folder/checks/identity.hpp"
#include "launch/folder/files/change_file.hpp"
#include "launch/folder/files/model_copy.hpp"
#include "launch/folder/files/own_names.hpp"
#include "launch/folder/files/spares.hpp"
#include "launch/folder/guards/folder_lock.hpp"
#include "launch/serving/answer_file.hpp"
#include "launch/status/console.hpp"
#include "launch/status/run_status.hpp"
#include "simulator/model/branches/section_names.hpp"
#include "spikemux/record.hpp"

namespace spikemux::launch {
namespace {

enum class Part : std::uint32_t { head, change, question, reply, end, lack };

/// Gathers small parts, since a closed loop has several for each turn.
class Output {
 public:
  explicit Output(int descriptor) : descriptor_(descriptor) {}

  template <class Code>
  void put(Part part, Code code, ByteView body) {
    ByteWriter out(bytes_);
    out.put(part);
    out.put(static_cast<std::uint32_t>(code));
    out.put<std::uint64_t>(body.size());
    out.raw(body);
    if (part == Part::head || part >= Part::end || bytes_.size() > 1 << 16) flush();
  }

 private:
  void flush() {
    for (ByteView rest = bytes_; !rest.empty();) {
      const ssize_t size = write(descriptor_, rest.data(), rest.size());
      if (size < 0) throw Fault("cannot answer the script: " + errno_text());
      rest = rest.subspan(size);
    }
    bytes_.clear();
  }

  int descriptor_;
  Bytes bytes_;
};

/// The run of a killed script saves and ends by itself.
void await_end(const Request& request) {
  const TimePoint began = std::chrono::steady_clock::now();
  const Duration timeout = early_timeouts(request).timeout;
  for (; is_in_use(request.folder); std::this_thread::sleep_for(std::chrono::milliseconds(20))) {
    if (std::chrono::steady_clock::now() - began > timeout)
      throw InputError(request.folder.string() + " is in use; stop its run, or choose another --out");
  }
}

/// Empty unless run.json is damaged.
std::string damage_of_manifest(const Path& folder) try {
  read_manifest(folder);
  return {};
} catch (const FormatError& error) {
  return error.what() + how_to_mend(folder);
}

Manifest usable_manifest(const Path& folder, bool accepts_earlier_results) {
  const std::optional<Manifest> stored = read_manifest(folder);
  const auto refuse = [&](std::string_view why) {
    throw InputError(fmt::format("{} already holds a run{}; choose another --out", folder.string(), why));
  };
  if (!stored || !stored->has_changes() || stored->reference) refuse("");
  if (stored->script_end) refuse(", which `spikemux resume` has taken on without its script");
  Manifest judged = conversion::judged(folder, stored.value());
  if (!accepts_earlier_results) refuse_earlier_results(folder, judged);
  return judged;
}

/// The log's entries as the script has sent them. The run's duration is the first, until the log has that.
class Changes {
 public:
  Changes(const sim::FoundLog& found, Step first_goal)
      : log_(found.files, found.end), first_goal_(first_goal) {}

  std::optional<sim::LogEntry> next() {
    std::optional<sim::LogEntry> entry = log_.next();
    if (!entry && count_ == 0) entry = sim::Advance{first_goal_, 0}.entry();
    if (!entry || log_.place().goal.is_release()) return {};
    ++count_;
    if (entry->kind != sim::EntryKind::advance) return entry;
    goal_ = sim::Advance::from(entry->body).last;
    entry->body.resize(sizeof goal_);
    return entry;
  }
  std::uint64_t count() const { return count_; }
  Step goal() const { return goal_; }

 private:
  sim::KnownLog log_;
  Step first_goal_;
  std::uint64_t count_ = 0;
  Step goal_ = 0;
};

/// Up to the end of either file. After a power loss, each may be ahead of the other.
template <class OnChange, class OnAnswer>
void follow(sim::KnownLog answers, Changes changes, const OnChange& on_change, const OnAnswer& on_answer) {
  const auto next = [&] {
    const std::optional<sim::LogEntry> entry = answers.next();
    return entry ? std::optional(Answer::from(*entry)) : std::nullopt;
  };
  std::optional<Answer> answer = next();
  for (Step step = 0; step == changes.goal();) {
    const std::uint64_t number = changes.count();
    const auto is_due = [&] { return answer && answer->place.entries == number; };
    // The script may have repeated an advance, but no question follows one.
    for (; is_due() && !answer->is_of_advance(); answer = next()) on_answer(*answer);
    const std::optional<sim::LogEntry> entry = changes.next();
    if (!entry) return;
    const bool is_advance = entry->kind == sim::EntryKind::advance;
    if (is_advance && number > 0 && !is_due()) return;  // The questions before it may be lost.
    on_change(*entry, changes);
    for (; is_due(); answer = next()) {
      step = answer->step();
      if (answer->kind == Reply::events) on_answer(*answer);
    }
  }
}

/// Empty if the folder has all changes and answers up to the step that it has `reached`.
std::string describe_lack(const Path& folder, const Manifest& held, Step reached, Step answered) try {
  require_changes_until(reached, folder, held);
  if (reached <= answered) return {};
  return fmt::format(
      "{} and its spare are missing, damaged or old, so the script lacks the answers after step {}; put one "
      "back, "
      "or choose another --out",
      (folder / answers_name).string(), answered);
} catch (const InputError& error) {
  return error.what();
}

}  // namespace

void recollect(const Request& request, int output) {
  const Path& folder = request.folder;
  const sim::Model model = sim::load_model(request.model_file.value(), {});
  await_end(request);
  Output out(output);
  if (const std::string damage = damage_of_manifest(folder); !damage.empty()) {  // Others may have the run.
    out.put(Part::head, 0, bytes_of(std::array<std::uint64_t, 4>{1}));
    return out.put(Part::lack, 0, text_bytes(damage));
  }
  const StoredSteps stored = stored_steps(*make_system_disk(), folder);
  const Step reached = std::max(stored.saved, stored.recorded);
  const Manifest held = usable_manifest(folder, request.accepts_earlier_results);
  const Manifest wanted{.model = model.digest,
                        .names = sim::names_digest(*request.model_file, {}),
                        .slice_steps = request.slice_steps};
  const bool is_same = other_identity(wanted, held).empty() && wanted.slice_steps == held.slice_steps;
  const FoundAnswers answers(folder);
  const sim::FoundLog log(model_folder(folder));
  const auto first_goal =
      static_cast<Step>(std::llround(settings_from(held.options).duration_ms.value_or(0) / model.step_ms));
  std::uint64_t simulated_entries = 0;
  Step last_goal = 0;
  const auto note_advance = [&](const sim::LogEntry&, const Changes& changes) {
    if (changes.goal() != last_goal) simulated_entries = changes.count();
    last_goal = changes.goal();
  };
  follow(answers.read(), {log, first_goal}, note_advance, [](const Answer&) {});
  const std::string lack = is_same ? describe_lack(folder, held, reached, last_goal) : "";

  const std::array<std::uint64_t, 4> head{is_same ? 1U : 0U, held.run, simulated_entries,
                                          read_run_status(folder).state == State::finished ? 1U : 0U};
  out.put(Part::head, 0, bytes_of(head));
  if (!lack.empty()) return out.put(Part::lack, 0, text_bytes(lack));
  follow(
      answers.read(), {log, first_goal},
      [&](const sim::LogEntry& entry, const Changes&) { out.put(Part::change, entry.kind, entry.body); },
      [&](const Answer& answer) {
        if (!answer.is_of_advance()) out.put(Part::question, answer.verb, answer.question);
        out.put(Part::reply, answer.kind, answer.body);
      });
  out.put(Part::end, 0, {});
}

}  // namespace spikemux::launch
