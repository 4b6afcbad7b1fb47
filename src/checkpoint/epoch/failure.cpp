#include "checkpoint/epoch/failure.hpp"

#include "checkpoint/files/sealed_file.hpp"
#include "exchange/group/member.hpp"

namespace spikemux {
namespace {

/// Null unless the folder shows a later epoch. Then it ends this one, and gives the EpochEnded to throw.
std::exception_ptr give_way_to_later_epoch(const checkpoint::Context& context) try {
  if (checkpoint::newest_epochs_in(context.disk, context.folder).named <= context.epoch) return nullptr;
  return go_back(context, "a later epoch has begun in the folder");
} catch (const std::exception&) {  // a disk that cannot even be listed
  return nullptr;
}

}  // namespace

int exit_status_of(const std::exception& error) {
  if (const auto* aborted = dynamic_cast<const PeerAborted*>(&error)) return aborted->code;
  if (dynamic_cast<const InputError*>(&error) != nullptr) return 2;
  return dynamic_cast<const Fault*>(&error) != nullptr ? 3 : 1;
}

std::exception_ptr checkpoint::go_back(const Context& context, const std::string& why) {
  context.communicator.end_epoch();
  return std::make_exception_ptr(EpochEnded(why));
}

std::exception_ptr checkpoint::unless_overtaken(const Context& context, const std::exception_ptr& error) {
  try {
    std::rethrow_exception(error);
  } catch (const DiskError&) {
  } catch (const Damage&) {
  } catch (...) {
    return error;
  }
  const std::exception_ptr ended = give_way_to_later_epoch(context);
  return ended ? ended : error;
}

void checkpoint::throw_if_overtaken(const Context& context) {
  if (const std::exception_ptr ended = give_way_to_later_epoch(context)) std::rethrow_exception(ended);
}

void checkpoint::NoticesUnlessOvertaken::on_notice(const std::string& text) {
  throw_if_overtaken(context_);
  observer_.on_notice(text);
}

void checkpoint::spread_failure(Communicator& communicator, const std::exception_ptr& error) {
  try {
    std::rethrow_exception(error);
  } catch (const EpochEnded&) {
  } catch (const PeerAborted&) {
  } catch (const Damage&) {
    communicator.end_epoch();
  } catch (const std::exception& cause) {
    if (const auto& on_failure = communicator.impl().member.options().on_failure) on_failure(cause);
    communicator.abort(exit_status_of(cause), cause.what());
  } catch (...) {
    communicator.abort(1, "an exception of unknown type");
  }
}

}  // namespace spikemux
