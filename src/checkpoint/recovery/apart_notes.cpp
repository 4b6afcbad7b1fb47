#include "checkpoint/recovery/apart_notes.hpp"

#include "checkpoint/epoch/collectives.hpp"
#include "checkpoint/files/sealed_file.hpp"

namespace spikemux::checkpoint {
namespace {

/// A note that cannot be looked for may be there, but each site of the part has one.
bool has_close_noted_part(const Context& context, const Link& link, const PartSurvey& parts) {
  const auto is_close = [&](const ApartNote& note) {
    return note.disks == context.sites.count() && note.part < parts.places.size() &&
           !context.ring.are_apart(parts.places[note.part].sites.all());
  };
  return std::ranges::any_of(states_and_copies_in(context.folder, link.kind()), [&](const Path& states) {
    return std::ranges::any_of(
        parse_all<ApartNote>(list_unless_broken(context.disk, states / link.id.name())), is_close);
  });
}

}  // namespace

void note_as_apart(const Context& context, const Link& link, std::span<const Rank> parts) {
  if (parts.empty()) return;
  const Path folder = context.folder_of(link.id, link.kind());
  context.disk.make_folder(folder);
  for (const Rank part : parts) {
    const Path note = folder / ApartNote{part, context.sites.count()}.name();
    const std::unique_ptr<File> file = context.disk.open(note);
    file ? file->sync() : context.disk.create(note)->sync();
  }
  context.disk.sync_folder(folder);
}

void require_noted_parts_apart(const Context& context, const Chain& chain,
                               std::span<const PartSurvey> links) {
  bool is_close = false;
  for (std::size_t nth = 0; context.leads() && nth < links.size(); ++nth)
    is_close = is_close || has_close_noted_part(context, chain.links[nth], links[nth]);
  if (!holds_anywhere(context.communicator, Channel::main, is_close)) return;
  throw Fault(
      "the disks lack the room for the copies with which what was learned outlasts the loss of neighbours in "
      "the list; make room, and resume");
}

}  // namespace spikemux::checkpoint
