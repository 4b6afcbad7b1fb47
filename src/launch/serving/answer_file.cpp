#include "launch/serving/answer_file.hpp"

#include "launch/folder/files/model_copy.hpp"
#include "launch/folder/files/own_names.hpp"
#include "launch/serving/packed_events.hpp"

namespace spikemux::launch {
namespace {

/// In a stored verb: the basis follows.
constexpr std::uint32_t has_basis = 1U << 31;

bool has_reached(ScriptPlace script, ScriptPlace other) {
  return other.entries <= script.entries && other.step <= script.step;
}

/// With its events still packed.
std::pair<Answer, ByteReader> head_of(const sim::LogEntry& entry) {
  ByteReader in(entry.body);
  Answer answer{.place = {in.get<std::uint64_t>(), in.get<Step>()}, .kind = static_cast<Reply>(entry.kind)};
  const auto verb = in.get<std::uint32_t>();
  answer.verb = static_cast<Verb>(verb & ~has_basis);
  if ((verb & has_basis) != 0) answer.basis = {in.get<std::uint64_t>(), in.get<Digest>()};
  answer.question = in.array<std::byte>();
  return {std::move(answer), in};
}

/// The checksum of each entry of the folder's log.
std::vector<Digest> chains_in(const Path& folder) {
  const sim::FoundLog found(model_folder(folder));
  std::vector<Digest> chains;
  for (sim::KnownLog log(found.files, found.end); found.end.entries > 0 && log.next();)
    chains.push_back(log.place().chain);
  return chains;
}

/// Not if the log only ends before it, as after a power loss.
bool is_taken_back(AnswerBasis basis, const std::vector<Digest>& chains) {
  return basis.entries > 0 && basis.entries <= chains.size() && chains[basis.entries - 1] != basis.chain;
}

struct Reach {
  sim::LogPlace end;
  ScriptPlace last;
  sim::LogPlace events_end;
  ScriptPlace after_events;
  bool lacks_basis = false;  // Its last questions do.
};

Reach reach_of(const Path& file, ScriptPlace script, const std::vector<Digest>& chains,
               const Sealed& sealed) {
  sim::LogReader reader(file, sealed.place);
  if (reader.place().entries < sealed.place.entries) return {};
  Reach reach{sealed.place, sealed.script, sealed.place, sealed.script}, vouched = reach;
  while (const std::optional<sim::LogEntry> entry = reader.next()) {
    const auto [answer, rest] = head_of(*entry);
    if (is_taken_back(answer.basis, chains)) return vouched;
    const bool has_events = answer.kind == Reply::events;
    const ScriptPlace after{answer.place.entries, has_events ? last_step_of_packed(rest) : answer.place.step};
    if (answer.place.step != reach.last.step || !has_reached(script, after)) break;
    reach = {reader.place(), after, has_events ? reader.place() : reach.events_end,
             has_events ? after : reach.after_events, reach.lacks_basis || !answer.is_of_advance()};
    if (has_events || answer.basis.entries > 0) {
      reach.lacks_basis = false;
      vouched = reach;
    }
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
  out.put(static_cast<std::uint32_t>(verb) | (basis.entries > 0 ? has_basis : 0));
  if (basis.entries > 0) {
    out.put(basis.entries);
    out.put(basis.chain);
  }
  out.array(question);
  kind == Reply::events ? pack_events(body, out) : out.raw(body);
  return entry;
}

FoundAnswers::FoundAnswers(const Path& folder, ScriptPlace script, const Sealed& sealed) {
  // The launch that has sealed them takes no change back.
  const std::vector<Digest> chains = sealed.place.entries > 0 ? std::vector<Digest>() : chains_in(folder);
  std::exception_ptr failure;
  for (const char* name : answers_names) {
    Reach reach;
    try {
      reach = reach_of(folder / name, script, chains, sealed);
    } catch (const ReadFailure&) {
      failure = std::current_exception();
    }
    // A copy may have the same events in more pieces, but never the answers after them.
    const std::uint64_t entries = name == std::string_view(copied_answers_name) ? 0 : reach.end.entries;
    const bool is_better = std::pair(reach.last.step, entries) > std::pair(last.step, log.end.entries);
    log.files.insert(is_better ? log.files.begin() : log.files.end(), folder / name);
    if (!is_better) continue;
    std::tie(log.end, last, events_end, after_events) =
        std::tie(reach.end, reach.last, reach.events_end, reach.after_events);
    const std::uint64_t known = std::min<std::uint64_t>(last.entries, chains.size());
    missing_basis = reach.lacks_basis && known > 0 ? AnswerBasis{known, chains[known - 1]} : AnswerBasis();
  }
  if (failure && log.end.entries == 0) std::rethrow_exception(failure);
}

Sealed sealed_answers(const LogSeal& seal, const Path& folder) {
  return seal.find(std::array{folder / answers_name, folder / spare_answers_name});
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
  const Sealed sealed = sealed_answers(seal_, folder_);
  const bool has_sealed_ones = has_reached(script, sealed.script);
  if (!has_sealed_ones) seal_.remove();
  FoundAnswers found(folder_, script, has_sealed_ones ? sealed : Sealed());
  if (found.log.end.entries == 0) found.log.end.begin(model_);
  remove_answer_drafts(disk_, folder_);
  ChangeFile file(disk_, seal_, found.log, {folder_ / answers_name, folder_ / spare_answers_name});
  file.renew(ChangeFile::Room::for_two);
  file_.emplace(std::move(file));
  last_ = found.last;
  events_ = {found.events_end, found.after_events};
  seal_.set(events_);
  if (found.missing_basis.entries > 0)
    add({.place = last_, .verb = Verb::idle, .basis = found.missing_basis});
}

void AnswerFile::mend() {
  if (file_ && sealed_answers(seal_, folder_).place.entries == 0) file_->secure(true);
}

void AnswerFile::add(const Answer& answer) {
  file_.value().append(answer.entry());
  last_ = {answer.place.entries, answer.step()};
  if (answer.kind == Reply::events) events_ = {file_->end(), last_};
}

void AnswerFile::secure(bool checks_all, const sim::LogPlace& log) {
  if (!file_) return;
  file_->secure(checks_all);
  seal_.set(events_, log.bytes);
}

}  // namespace spikemux::launch
