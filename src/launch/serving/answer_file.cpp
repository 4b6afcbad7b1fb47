#include "launch/serving/answer_file.hpp"

#include "launch/folder/files/own_names.hpp"
#include "launch/serving/packed_events.hpp"

namespace spikemux::launch {
namespace {

bool has_reached(ScriptPlace script, ScriptPlace other) {
  return other.entries <= script.entries && other.step <= script.step;
}

/// With its events still packed.
std::pair<Answer, ByteReader> head_of(const sim::LogEntry& entry) {
  ByteReader in(entry.body);
  Answer answer{{in.get<std::uint64_t>(), in.get<Step>()},
                in.get<Verb>(),
                static_cast<Reply>(entry.kind),
                in.array<std::byte>()};
  return {std::move(answer), in};
}

struct Reach {
  sim::LogPlace end;
  ScriptPlace last;
  sim::LogPlace events_end;
};

Reach reach_of(const Path& file, ScriptPlace script) {
  Reach reach;
  sim::LogReader reader(file);
  while (const std::optional<sim::LogEntry> entry = reader.next()) {
    const auto [answer, rest] = head_of(*entry);
    const bool has_events = answer.kind == Reply::events;
    const ScriptPlace after{answer.place.entries, has_events ? last_step_of_packed(rest) : answer.place.step};
    if (answer.place.step != reach.last.step || !has_reached(script, after)) break;
    reach = {reader.place(), after, has_events ? reader.place() : reach.events_end};
  }
  return reach;
}

}  // namespace

Answer Answer::from(const sim::LogEntry& entry) {
  auto [answer, in] = head_of(entry);
  answer.body = answer.kind == Reply::events ? unpack_events(in) : Bytes(in.rest().begin(), in.rest().end());
  return answer;
}

sim::LogEntry Answer::entry() const {
  sim::LogEntry entry{static_cast<sim::EntryKind>(kind), {}};
  ByteWriter out(entry.body);
  out.put(place.entries);
  out.put(place.step);
  out.put(verb);
  out.array(question);
  kind == Reply::events ? pack_events(body, out) : out.raw(body);
  return entry;
}

FoundAnswers::FoundAnswers(const Path& folder, ScriptPlace script) {
  std::exception_ptr failure;
  for (const char* name : answers_names) {
    Reach reach;
    try {
      reach = reach_of(folder / name, script);
    } catch (const ReadFailure&) {
      failure = std::current_exception();
    }
    // A copy may have the same events in more pieces, but never the answers after them.
    const std::uint64_t entries = name == std::string_view(copied_answers_name) ? 0 : reach.end.entries;
    const bool is_better = std::pair(reach.last.step, entries) > std::pair(last.step, log.end.entries);
    log.files.insert(is_better ? log.files.begin() : log.files.end(), folder / name);
    if (is_better) std::tie(log.end, last, events_end) = std::tie(reach.end, reach.last, reach.events_end);
  }
  if (failure && log.end.entries == 0) std::rethrow_exception(failure);
}

void remove_answer_drafts(Disk& disk, const Path& folder) {
  for (const std::string& name : disk.list(folder)) {
    if (final_name(name) != name && std::ranges::count(answers_names, final_name(name)) > 0)
      disk.remove(folder / name);
  }
}

void AnswerFile::cut_at(ScriptPlace script) {
  if (file_ && has_reached(script, last_)) return;
  file_.reset();
  FoundAnswers found(folder_, script);
  if (found.log.end.entries == 0) found.log.end.begin(model_);
  remove_answer_drafts(disk_, folder_);
  ChangeFile file(disk_, found.log, {folder_ / answers_name, folder_ / spare_answers_name});
  file.renew();
  file_.emplace(std::move(file));
  last_ = found.last;
  events_end_ = found.events_end;
}

void AnswerFile::add(const Answer& answer) {
  file_.value().append(answer.entry());
  last_ = {answer.place.entries, answer.step()};
  if (answer.kind == Reply::events) events_end_ = file_->end();
}

void AnswerFile::secure(bool checks_all) {
  if (file_) file_->secure(checks_all);
}

}  // namespace spikemux::launch
